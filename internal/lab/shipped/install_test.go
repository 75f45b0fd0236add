package shipped

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
	"kestrelsound.coop/islandline/internal/version"
)

const checkout = "../../.."

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, dir, name string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, args...)
	command.Dir = dir
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", name, strings.Join(args, " "), err, output)
	}
	return string(output)
}

func small(_ string, _ int, config *home.Config) { config.Small = true }

func layOut(t *testing.T, program string, regions int) *localnet.Network {
	network, err := localnet.Create(localnet.Plan{Dir: t.TempDir(), Regions: localnet.Regions(regions), InflowCap: 1000_00, Tune: small})
	check(t, err)
	localnettest.CloseAtEnd(t, network)
	network.Binary = program
	return network
}

// office returns the command line of somebody who holds all of a network's keys, and works outside the checkout.
func office(t *testing.T, network *localnet.Network) func(args ...string) string {
	return func(args ...string) string {
		t.Helper()
		return run(t, network.Dir, network.Binary, append(args, "--dir", network.Dir, "--timeout", "2m")...)
	}
}

// pay starts a network, and pays a new member of its first region.
func pay(t *testing.T, network *localnet.Network) {
	check(t, network.Start(t.Context()))
	check(t, network.Regions[0].Issue(t.Context(), 100_00))
	islandline := office(t, network)
	islandline("key", "new", "fisher")
	islandline("account", "open", "fisher", "--as", "skerry-registrar-1")
	islandline("pay", "--as", "skerry-treasurer", "fisher", "12.40")
	if balance := islandline("balance", "--as", "fisher"); !strings.Contains(balance, "12.40") {
		t.Errorf("after a payment of 12.40: %s", balance)
	}
}

// install returns the root of a new system that has a package. Only root can run its scripts, which make a user.
func install(t *testing.T, deb string) (root string) {
	root = t.TempDir()
	if os.Geteuid() != 0 {
		run(t, root, "dpkg-deb", "--extract", deb, root)
		return root
	}
	check(t, os.MkdirAll(filepath.Join(root, "var/lib/dpkg"), 0o755))
	check(t, os.MkdirAll(filepath.Join(root, "etc"), 0o755))
	dpkg(t, root, "--install", deb)
	if users := run(t, root, "cat", "etc/passwd"); !strings.Contains(users, "islandline:") {
		t.Errorf("the package made no user: %s", users)
	}
	if home := run(t, root, "stat", "--format=%a %u", "var/lib/islandline"); !strings.HasPrefix(home, "700 ") || home == "700 0\n" {
		t.Errorf("the home's mode and owner are %s", home)
	}
	return root
}

func dpkg(t *testing.T, root string, args ...string) {
	run(t, root, "dpkg", append([]string{"--root", root, "--log", filepath.Join(root, "dpkg.log"), "--force-depends", "--force-script-chrootless", "--force-bad-path"}, args...)...)
}

// checkManual follows each of its links, except to a directory of the source.
func checkManual(t *testing.T, root string) {
	pages, _ := filepath.Glob(filepath.Join(checkout, "docs/*.md"))
	installed := filepath.Join(root, "usr/share/doc/islandline/docs")
	link, followed := regexp.MustCompile(`\]\(([^)#:]+)[)#]`), 0
	for _, page := range pages {
		text, err := os.ReadFile(filepath.Join(installed, filepath.Base(page)))
		check(t, err)
		for _, match := range link.FindAllStringSubmatch(string(text), -1) {
			if source, err := os.Stat(filepath.Join(checkout, "docs", match[1])); err == nil && source.IsDir() {
				continue
			}
			followed++
			if _, err := os.Stat(filepath.Join(installed, match[1])); err != nil {
				t.Errorf("%s links to %s, which the package lacks", filepath.Base(page), match[1])
			}
		}
	}
	if followed == 0 {
		t.Error("the manual has no links")
	}
}

func TestThePackageIsReproducibleAndSignedAndInstallsAndPays(t *testing.T) {
	dist, again := t.TempDir(), t.TempDir()
	run(t, checkout, "deploy/build", dist, "linux/"+runtime.GOARCH)
	run(t, checkout, "sh", "-c", `umask 077; TZ=Pacific/Fiji GOFLAGS=-tags=other CGO_CFLAGS=-O0 deploy/build "$@"`, "-", again, "linux/"+runtime.GOARCH)
	if first, second := run(t, dist, "cat", "RELEASE"), run(t, again, "cat", "RELEASE"); first != second {
		t.Errorf("two builds differ:\n%s\n%s", first, second)
	}
	run(t, dist, "sha256sum", "--check", "SHA256SUMS")

	name := "islandline_" + version.Release + "_" + runtime.GOARCH + ".deb"
	root := install(t, filepath.Join(dist, name))
	units, _ := filepath.Glob(filepath.Join(root, "lib/systemd/system/*.service"))
	for _, unit := range units {
		if text, _ := os.ReadFile(unit); !bytes.Contains(text, []byte("\nExecStart=/usr/bin/islandline ")) {
			t.Errorf("%s does not start the package's program", unit)
		}
	}
	if shipped, _ := filepath.Glob(filepath.Join(checkout, "deploy/*.service")); len(units) == 0 || len(units) != len(shipped) {
		t.Errorf("the units are %v", units)
	}
	checkManual(t, root)

	network := layOut(t, filepath.Join(root, "usr/bin/islandline"), 1)
	islandline, release := office(t, network), filepath.Join(dist, "RELEASE")
	islandline("sign", "--yes", "--as", "trustee-1", release)
	islandline("sign", "--yes", "--as", "trustee-2", release)
	if verdict := islandline("verify", release); !strings.Contains(verdict, name) {
		t.Errorf("the package was not checked: %s", verdict)
	}
	pay(t, network)

	if os.Geteuid() == 0 {
		run(t, root, "touch", "var/lib/islandline/keys.json")
		dpkg(t, root, "--purge", "islandline")
		run(t, root, "test", "-e", "var/lib/islandline/keys.json", "-a", "!", "-e", "usr/bin/islandline")
	}
}

func TestGoInstallFromACloneGivesAProgramThatPays(t *testing.T) {
	clone, bin := t.TempDir(), t.TempDir()
	run(t, checkout, "git", "clone", "--quiet", "--shared", ".", clone)
	t.Setenv("GOBIN", bin)
	run(t, clone, "go", "install", "./cmd/islandline")
	check(t, os.RemoveAll(clone))
	pay(t, layOut(t, filepath.Join(bin, "islandline"), 1))
}

// Checking types from source takes seconds, where compiling for another system takes minutes.
func TestTheProgramTypeChecksForEverySystemOfARelease(t *testing.T) {
	for _, target := range []string{"windows/amd64", "darwin/arm64", "linux/arm64"} {
		system, arch, _ := strings.Cut(target, "/")
		loaded, err := packages.Load(&packages.Config{
			Mode: packages.LoadAllSyntax, Dir: checkout, Env: append(os.Environ(), "GOOS="+system, "GOARCH="+arch, "CGO_ENABLED=0"),
		}, "./cmd/islandline")
		check(t, err)
		packages.Visit(loaded, nil, func(pkg *packages.Package) {
			for _, err := range pkg.Errors {
				t.Errorf("for %s: %v", target, err)
			}
		})
		if len(loaded) != 1 || loaded[0].Types.Scope().Lookup("main") == nil {
			t.Errorf("for %s there is no program", target)
		}
	}
}
