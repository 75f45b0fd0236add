package shipped

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

type dashboard struct {
	Panels []struct {
		Title   string
		Targets []struct{ Expr, LegendFormat string }
	}
}

func TestEveryQueryOfTheDashboardFindsDataInARealPrometheus(t *testing.T) {
	var board dashboard
	check(t, json.Unmarshal([]byte(run(t, checkout, "cat", "deploy/dashboard.json")), &board))
	if len(board.Panels) == 0 {
		t.Fatal("the dashboard has no panels")
	}
	program, err := localnet.Build(t.Context(), t.TempDir())
	check(t, err)
	network := layOut(t, program, 2)
	prometheus := startPrometheus(t, network)
	pay(t, network)
	skerry, holm := network.Regions[0], network.Regions[1]
	check(t, skerry.StartFollower(t.Context()))

	variables := strings.NewReplacer("$region", "skerry", "$__rate_interval", "10m")
	for _, panel := range board.Panels {
		for _, target := range panel.Targets {
			var labels map[string]string
			for deadline := time.Now().Add(2 * time.Minute); labels == nil; {
				// A rate needs something to have happened between two scrapes.
				_, err := skerry.Client().As(skerry.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), order.Pay{To: charter.Address{Region: holm.ID}, Amount: 1})
				check(t, err)
				if labels, err = query(t, prometheus, variables.Replace(target.Expr)); labels == nil && time.Now().After(deadline) {
					t.Fatalf("%q shows nothing (%v): %s", panel.Title, err, target.Expr)
				} else if labels == nil {
					<-time.After(scrapeInterval)
				}
			}
			for _, used := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				if label := used[1]; labels[label] == "" && label != "code" { // A healthy region has no alarm's code.
					t.Errorf("the legend of %q names %s, and its series has %v", panel.Title, label, labels)
				}
			}
			if labels["region"] != "skerry" {
				t.Errorf("%q shows %v when skerry is chosen", panel.Title, labels)
			}
		}
	}
}

const scrapeInterval = time.Second

// startPrometheus scrapes nodes that have yet to start, as the manual says to, and returns its address.
func startPrometheus(t *testing.T, network *localnet.Network) string {
	port, claim, err := localnet.ClaimPorts()
	check(t, err)
	t.Cleanup(func() { claim.Close() })
	config := fmt.Sprintf("global: {scrape_interval: %v}\nscrape_configs:\n- job_name: islandline\n  static_configs:\n", scrapeInterval)
	for i, node := range network.Nodes() {
		monitor := fmt.Sprint("127.0.0.1:", port+1+i)
		node.Env = append(node.Env, "ISLANDLINE_MONITOR="+monitor)
		config += fmt.Sprintf("  - {targets: [%q], labels: {region: %s}}\n", monitor, node.Region.Name)
	}
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", port)
	check(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=error")
	server.Dir, server.Stderr = dir, t.Output()
	if err := server.Start(); err != nil {
		t.Fatalf("make test installs Prometheus: %v", err)
	}
	t.Cleanup(func() { server.Wait() })
	return address
}

// query returns the labels of the last series that has a number, if any does.
func query(t *testing.T, prometheus, expr string) (labels map[string]string, err error) {
	response, err := http.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {expr}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err = json.NewDecoder(response.Body).Decode(&answer); answer.Error != "" {
		t.Fatalf("%s: %s", expr, answer.Error)
	}
	for _, series := range answer.Data.Result {
		if series.Value[1] != "NaN" {
			labels = series.Metric
		}
	}
	return labels, err
}
