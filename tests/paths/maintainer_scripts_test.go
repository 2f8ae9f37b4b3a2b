package paths_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// fakeSystemctl keeps the names of the running units in the file beside it.
const fakeSystemctl = `#!/bin/sh
units="$(dirname "$0")/units"
case "$1" in
list-units) sed 's/$/ loaded active running A node/' "$units" ;;
stop) : >"$units" ;;
start) echo "$2" >>"$units" ;;
try-restart) [ ! -f "$units-must-not-restart" ] ;;
esac
`

// The scripts run in a mount namespace with an empty /run, and with stubs for every command that changes the machine.
func TestReinstallationStartsTheNodesThatTheRemovalStopped(t *testing.T) {
	checkReinstallation(t, "exit 0", runningUnits)
}

func TestInstallationStartsNoNodeThatThePolicyForbids(t *testing.T) {
	checkReinstallation(t, `touch "$(dirname "$0")/units-must-not-restart"; exit 101`, "")
}

const runningUnits = "kalcount-keeper@a.service\nkalcount-relay@b.service\n"

// checkReinstallation takes the body of the script policy-rc.d.
func checkReinstallation(t *testing.T, policyScript, expectedUnits string) {
	if exec.Command("unshare", "--mount", "mount", "-t", "tmpfs", "none", "/run").Run() != nil {
		t.Skip("needs a mount namespace")
	}
	for _, action := range []string{"configure", "abort-remove"} {
		directory := t.TempDir()
		for name, text := range map[string]string{
			"systemctl": fakeSystemctl, "getent": "#!/bin/sh\n", "install": "#!/bin/sh\n", "units": runningUnits, "policy-rc.d": "#!/bin/sh\n" + policyScript,
		} {
			assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o700))
		}
		// The second installation must start nothing, since its operator may have stopped a node on purpose.
		script := strings.Join([]string{"mount -t tmpfs none /run", "mkdir -p /run/systemd/system",
			"sh preremove.sh remove", "sh postremove.sh remove", "sh postinstall.sh " + action, "sh postinstall.sh configure"}, " && ")
		command := exec.Command("unshare", "--mount", "sh", "-c", script)
		command.Dir = "../../packaging/debian"
		command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
		output, err := command.CombinedOutput()
		if units, _ := os.ReadFile(filepath.Join(directory, "units")); err != nil || string(units) != expectedUnits {
			t.Errorf("after %s the running units are %q, expected %q; error %v: %s", action, units, expectedUnits, err, output)
		}
	}
}

// A group outlives its user if a daemon's user is a member.
func TestInstallationUsesAnExistingGroup(t *testing.T) {
	directory := t.TempDir()
	for name, script := range map[string]string{
		"getent": `[ "$1" = group ]`, "groupadd": "exit 9", "useradd": `case "$*" in *--user-group*) exit 9 ;; esac`, "install": "", "systemctl": "", "rm": "",
	} {
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	}
	command := exec.Command("/bin/sh", "../../packaging/debian/postinstall.sh", "configure")
	command.Env = []string{"PATH=" + directory}
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("the installation failed with %v: %s", err, output)
	}
}
