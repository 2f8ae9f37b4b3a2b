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
)

// runOneRound checks one round of a small network, and stops its nodes as a service manager does.
func (d *deployment) runOneRound() {
	expectText(d.t, d.run("--version"), "kalcount version ")
	expectText(d.t, d.run("completion", "bash"), "kalcount")
	d.createSmallNetwork()
	d.startNetwork()
	d.checkRound(d.tally, d.waitForFirstRound(), d.relays)
	d.stopNodes(d.listNodes()...)
}

// The clone holds the latest commit, not the work tree.
func TestGoInstallFromACloneRunsARound(t *testing.T) {
	requireTools(t, "git")
	repository := getRepository(t)
	if _, err := os.Stat(filepath.Join(repository, ".git")); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not a git checkout", repository)
	}
	d := newDeployment(t)
	clone := filepath.Join(d.directory, "clone")
	runTool(t, d.directory, "git", "clone", "--quiet", "file://"+repository, clone)
	runTool(t, clone, "env", "GOBIN="+filepath.Join(d.directory, "bin"), "go", "install", "./cmd/kalcount")
	assert.RequireNoError(t, os.RemoveAll(clone))
	d.binary = filepath.Join(d.directory, "bin", "kalcount")
	d.runOneRound()
}

var execStartLine = regexp.MustCompile(`(?m)^ExecStart=(.*)$`)

func TestDebianPackageRunsARoundWithTheCommandLinesOfItsUnits(t *testing.T) {
	requireTools(t, "bash", "dpkg")
	d := newDeployment(t)
	runTool(t, d.directory, filepath.Join(getRepository(t), "packaging", "build.sh"), "dist", "linux/"+runtime.GOARCH)
	packages, err := filepath.Glob(filepath.Join(d.directory, "dist", "kalcount_*.deb"))
	if err != nil || len(packages) != 1 {
		t.Fatalf("build.sh wrote the packages %q (error %v), expected one", packages, err)
	}
	runTool(t, d.directory, "dpkg", "-x", packages[0], "root")
	expectText(t, d.readFile("root/usr/share/doc/kalcount/relay-operators.md"), "kalcount-relay@")
	expectText(t, d.readFile("root/usr/share/doc/kalcount/THIRD-PARTY-LICENSES"), "== filippo.io/edwards25519\n\nCopyright")
	expectText(t, d.readFile("root/usr/share/kalcount/alerts.yml"), "KalcountRoundAtRisk")

	root := filepath.Join(d.directory, "root")
	getUnitName := func(role string) string { return "root/lib/systemd/system/kalcount-" + role + "@.service" }
	relocatePaths := strings.NewReplacer("/usr/", root+"/usr/", "/var/", root+"/var/")
	for _, role := range []string{"relay", "keeper", "tally"} {
		d.writeFile(getUnitName(role), relocatePaths.Replace(d.readFile(getUnitName(role))))
	}
	t.Run("systemd accepts the units", func(t *testing.T) {
		requireTools(t, "systemd-analyze")
		for _, role := range []string{"relay", "keeper", "tally"} {
			instance := filepath.Join(d.directory, strings.Replace(getUnitName(role), "@", "@example", 1))
			// An unknown key is only a warning, so any line that names a file of the package is a failure too.
			output, err := exec.Command("systemd-analyze", "verify", instance).CombinedOutput()
			if err != nil || strings.Contains(string(output), "kalcount") {
				t.Errorf("systemd-analyze verify %s: %v\n%s", instance, err, output)
			}
		}
	})

	d.binary = filepath.Join(root, "usr", "bin", "kalcount")
	d.getParentDirectory = func(role string) string { return filepath.Join(root, "var", "lib", "kalcount-"+role) }
	d.getCommandLine = func(n *node) []string {
		line := execStartLine.FindStringSubmatch(d.readFile(getUnitName(n.Role)))[1]
		return strings.Fields(strings.ReplaceAll(line, "%i", n.Name))
	}
	d.runOneRound()
}
