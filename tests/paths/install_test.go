package paths_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

// runOneRound checks one round of a small network, and stops its nodes as a service manager does.
func (d *deployment) runOneRound() {
	expectText(d.T, d.RunKalcount("--version"), "kalcount version ")
	expectText(d.T, d.RunKalcount("completion", "bash"), "kalcount")
	d.createSmallNetwork()
	d.startNetwork()
	d.checkRound(d.Tally, d.waitForFirstRound(), d.Relays)
	d.StopNodes(d.ListNodes()...)
}

// The clone holds the latest commit, not the work tree.
func TestGoInstallFromACloneRunsARound(t *testing.T) {
	requireTools(t, "git")
	repository := getRepository(t)
	if _, err := os.Stat(filepath.Join(repository, ".git")); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not a git checkout", repository)
	}
	d := newDeployment(t)
	clone := filepath.Join(d.Directory, "clone")
	harness.RunTool(t, d.Directory, "git", "clone", "--quiet", "file://"+repository, clone)
	harness.RunTool(t, clone, "env", "GOBIN="+filepath.Join(d.Directory, "bin"), "go", "install", "./cmd/kalcount")
	assert.RequireNoError(t, os.RemoveAll(clone))
	d.Binary = filepath.Join(d.Directory, "bin", "kalcount")
	d.runOneRound()
}

var execStartLine = regexp.MustCompile(`(?m)^ExecStart=(.*)$`)

func TestDebianPackageRunsARoundWithTheCommandLinesOfItsUnits(t *testing.T) {
	requireTools(t, "bash", "dpkg")
	d := newDeployment(t)
	// The installation of nfpm queries a proxy even if every module is cached, so the module cache is the first proxy.
	settings := strings.Split(harness.RunTool(t, "", "go", "env", "GOMODCACHE", "GOPROXY"), "\n")
	proxySetting := "GOPROXY=file://" + settings[0] + "/cache/download," + settings[1]
	harness.RunTool(t, d.Directory, "env", proxySetting, filepath.Join(getRepository(t), "packaging", "build.sh"), "dist", "linux/"+runtime.GOARCH)
	packages, err := filepath.Glob(filepath.Join(d.Directory, "dist", "kalcount_*.deb"))
	if err != nil || len(packages) != 1 {
		t.Fatalf("build.sh wrote the packages %q (error %v), expected one", packages, err)
	}
	harness.RunTool(t, d.Directory, "dpkg", "-x", packages[0], "root")
	expectText(t, d.ReadFile("root/usr/share/doc/kalcount/relay-operators.md"), "kalcount-relay@")
	expectText(t, d.ReadFile("root/usr/share/doc/kalcount/THIRD-PARTY-LICENSES"), "== filippo.io/edwards25519\n\nCopyright")
	expectText(t, d.ReadFile("root/usr/share/kalcount/alerts.yml"), "KalcountRoundAtRisk")

	root := filepath.Join(d.Directory, "root")
	getUnitName := func(role string) string { return "root/lib/systemd/system/kalcount-" + role + "@.service" }
	relocatePaths := strings.NewReplacer("/usr/", root+"/usr/", "/var/", root+"/var/")
	for _, role := range []string{"relay", "keeper", "tally"} {
		d.WriteFile(getUnitName(role), relocatePaths.Replace(d.ReadFile(getUnitName(role))))
	}
	t.Run("systemd accepts the units", func(t *testing.T) {
		requireTools(t, "systemd-analyze")
		for _, role := range []string{"relay", "keeper", "tally"} {
			instance := filepath.Join(d.Directory, strings.Replace(getUnitName(role), "@", "@example", 1))
			// An unknown key is only a warning, so any line that names a file of the package is a failure too.
			output, err := exec.Command("systemd-analyze", "verify", instance).CombinedOutput()
			if err != nil || strings.Contains(string(output), "kalcount") {
				t.Errorf("systemd-analyze verify %s: %v\n%s", instance, err, output)
			}
		}
	})

	d.Binary = filepath.Join(root, "usr", "bin", "kalcount")
	d.GetParentDirectory = func(role string) string { return filepath.Join(root, "var", "lib", "kalcount-"+role) }
	d.GetCommandLine = func(n *node) []string {
		line := execStartLine.FindStringSubmatch(d.ReadFile(getUnitName(n.Role)))[1]
		return strings.Fields(strings.ReplaceAll(line, "%i", n.Name))
	}
	d.runOneRound()
}
