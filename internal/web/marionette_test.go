package web_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/localnet"
)

// A marionette drives one Firefox by its own protocol: JSON, each message after its length and a colon.
type marionette struct {
	conn    net.Conn
	answers *bufio.Reader
	asked   int
}

type object = map[string]any

// newFirefox returns a device that is a Firefox of its own, with the cooperative's authority
// installed. FIREFOX may name another program than Debian's.
func (w *world) newFirefox(t *testing.T) tab {
	profile := t.TempDir()
	check(t, installAuthority(profile, w.AuthorityFile()))
	check(t, os.WriteFile(filepath.Join(profile, "user.js"), w.firefoxSettings(t), 0o600))
	// Its toolbars would keep the window wider than a phone.
	check(t, os.Mkdir(filepath.Join(profile, "chrome"), 0o700))
	bare := `:root { min-width: 0 !important } #navigator-toolbox { display: none !important }`
	check(t, os.WriteFile(filepath.Join(profile, "chrome", "userChrome.css"), []byte(bare), 0o600))
	firefox := exec.Command(cmp.Or(os.Getenv("FIREFOX"), "firefox-esr"), "--headless", "--marionette", "--no-remote", "--profile", profile)
	firefox.Env = append(os.Environ(), "HOME="+profile, "TZ="+zoneOfNoon())
	firefox.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := firefox.Start(); err != nil {
		t.Fatalf("Firefox, which `make tools` installs: %v", err)
	}
	t.Cleanup(func() {
		syscall.Kill(-firefox.Process.Pid, syscall.SIGKILL)
		firefox.Wait()
	})

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	m := must(dialMarionette(ctx, profile))(t)
	t.Cleanup(func() { m.conn.Close() })
	check(t, m.ask(ctx, "NewSession", object{"acceptInsecureCerts": false}, nil))
	check(t, m.ask(ctx, "SetWindowRect", object{"width": 360, "height": 740}, nil))
	phone := tab{t, m, context.Background(), new(crashNote)}
	phone.await(`return innerWidth === 360`)
	return phone
}

// firefoxSettings gives every name to this machine, and sends whatever else Firefox asks for to a dead end.
func (w *world) firefoxSettings(t *testing.T) (settings []byte) {
	deadEnd := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(deadEnd.Close)
	port := deadEnd.Listener.Addr().(*net.TCPAddr).Port
	for name, value := range (object{
		"marionette.port": 0, "network.dns.native-is-localhost": true,
		"network.proxy.type": 1, "network.proxy.no_proxies_on": "." + localnet.Domain,
		"network.proxy.http": "127.0.0.1", "network.proxy.http_port": port,
		"network.proxy.ssl": "127.0.0.1", "network.proxy.ssl_port": port,
		"network.proxy.failover_direct": false, "network.proxy.allow_bypass": false,
		"network.trr.mode": 5, "network.dns.disablePrefetch": true, "network.dns.native_https_query": false,
		"network.connectivity-service.enabled": false, "network.captive-portal-service.enabled": false,
		"datareporting.policy.dataSubmissionEnabled": false, "datareporting.healthreport.uploadEnabled": false,
		"dom.ipc.processPrelaunch.enabled": false, "toolkit.legacyUserProfileCustomizations.stylesheets": true,
	}) {
		settings = fmt.Appendf(settings, "user_pref(%q, %s);\n", name, must(json.Marshal(value))(t))
	}
	return settings
}

func dialMarionette(ctx context.Context, profile string) (*marionette, error) {
	for tick := time.Tick(25 * time.Millisecond); ctx.Err() == nil; <-tick {
		if port, _ := os.ReadFile(filepath.Join(profile, "MarionetteActivePort")); len(port) > 0 {
			conn, err := net.Dial("tcp", "127.0.0.1:"+strings.TrimSpace(string(port)))
			if err != nil {
				return nil, err
			}
			m := &marionette{conn: conn, answers: bufio.NewReader(conn)}
			return m, m.receive(ctx, new(object)) // its greeting
		}
	}
	return nil, fmt.Errorf("waiting for Firefox: %w", ctx.Err())
}

func (m *marionette) receive(ctx context.Context, into any) error {
	deadline, _ := ctx.Deadline()
	m.conn.SetDeadline(deadline)
	var length int
	if _, err := fmt.Fscanf(m.answers, "%d:", &length); err != nil {
		return err
	}
	message := make([]byte, length)
	if _, err := io.ReadFull(m.answers, message); err != nil {
		return err
	}
	return json.Unmarshal(message, into)
}

// ask gives a command, and decodes the value of its answer.
func (m *marionette) ask(ctx context.Context, command string, arguments object, value any) error {
	m.asked++
	message, err := json.Marshal([]any{0, m.asked, "WebDriver:" + command, arguments})
	if err != nil {
		return err
	}
	m.conn.SetDeadline(time.Time{})
	if _, err := fmt.Fprintf(m.conn, "%d:%s", len(message), message); err != nil {
		return err
	}
	for {
		var answered int
		var failure *struct{ Error, Message string }
		var result struct{ Value json.RawMessage }
		switch err := m.receive(ctx, &[]any{new(int), &answered, &failure, &result}); {
		case err != nil:
			return err
		case answered != m.asked: // Its asker has given up.
		case failure != nil:
			return fmt.Errorf("%s: %s: %s", command, failure.Error, failure.Message)
		case value == nil:
			return nil
		default:
			return json.Unmarshal(result.Value, value)
		}
	}
}

func (m *marionette) navigate(ctx context.Context, url string) error {
	return m.ask(ctx, "Navigate", object{"url": url}, nil)
}

func (m *marionette) refresh(ctx context.Context) error { return m.ask(ctx, "Refresh", object{}, nil) }

func (m *marionette) evaluate(ctx context.Context, expression string) (value string, err error) {
	err = m.ask(ctx, "ExecuteScript", object{"script": "return " + expression, "args": []any{}}, &value)
	return value, err
}

func (m *marionette) strike(ctx context.Context, key string) error {
	key = strings.Replace(key, "\r", "\ue007", 1)
	strokes := []object{{"type": "keyDown", "value": key}, {"type": "keyUp", "value": key}}
	return m.ask(ctx, "PerformActions", object{"actions": []object{{"type": "key", "id": "keyboard", "actions": strokes}}}, nil)
}

func (m *marionette) upload(ctx context.Context, path string) error {
	var input struct {
		ID string `json:"element-6066-11e4-a52e-4f735466cecf"` // WebDriver's name for any element
	}
	if err := m.ask(ctx, "FindElement", object{"using": "css selector", "value": "[type=file]"}, &input); err != nil {
		return err
	}
	return m.ask(ctx, "ElementSendKeys", object{"id": input.ID, "text": path}, nil)
}
