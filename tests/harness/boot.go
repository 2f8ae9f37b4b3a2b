package harness

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kalvane/kalcount/tests/harness/producer"
)

// The build with a settable clock also takes its boot from the environment. No process of a machine outlives its boot.

const bootVariable = "KALCOUNT_TEST_BOOT"

// bootSource is added to package bootclock.
const bootSource = `package bootclock

import (
	"fmt"
	"os"
	"time"
)

var bootID, bootOrigin = func() (id string, origin time.Duration) {
	fmt.Sscan(os.Getenv("` + bootVariable + `"), &origin, &id)
	return id, origin
}()
`

// addBootOverlay adds the contents of the files of package bootclock that differ in that build, by their paths.
func addBootOverlay(contents map[string][]byte) error {
	directory := filepath.Join(moduleDirectory, "internal", "stream", "bootclock")
	contents[filepath.Join(directory, "boot.go")] = []byte(bootSource)
	for name, edit := range map[string]struct{ anchor, addition string }{
		"bootclock.go":       {"return time.Duration(reading.Nano())", " - bootOrigin"},
		"bootclock_linux.go": {"func ReadBootID() (string, error) {", "\nif bootID != \"\" {\nreturn bootID, nil\n}"},
	} {
		path := filepath.Join(directory, name)
		source, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if !strings.Contains(string(source), edit.anchor) {
			return fmt.Errorf("%s lacks %q", path, edit.anchor)
		}
		contents[path] = []byte(strings.Replace(string(source), edit.anchor, edit.anchor+edit.addition, 1))
	}
	return nil
}

// StartBoot gives the later processes of a node with EnableClockOffset a new boot ID, and an uptime that starts now.
func (n *Node) StartBoot() {
	n.boot.Store(&producer.Boot{ID: rand.Text(), Origin: producer.ReadUptime()})
}

// GetBoot returns the latest boot of StartBoot, or the zero value for the host's.
func (n *Node) GetBoot() producer.Boot {
	if boot := n.boot.Load(); boot != nil {
		return *boot
	}
	return producer.Boot{}
}
