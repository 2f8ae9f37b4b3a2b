package paths_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestNodesOutliveTheReaderOfTheirLog(t *testing.T) {
	d := newDeployment(t)
	d.createSmallNetwork()
	d.InstallFiles("network.toml", d.ListCollectors()...)
	for _, n := range []*node{d.Tally, d.Keepers[0], d.Relays[0]} {
		logReader, logWriter, err := os.Pipe()
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, logReader.Close())
		command := exec.Command(d.Binary, n.Role, "--config", n.GetConfigFile())
		command.Stderr = logWriter
		n.Process = d.StartCommand(n.Name, command)
		assert.RequireNoError(t, logWriter.Close())
		d.WaitForStart(n)
		// The node logs at its start and at its stop. SIGHUP stops it cleanly, so its unit must restart it after status 0.
		assert.RequireNoError(t, n.Process.StopWith(syscall.SIGHUP))
	}
	unit, err := os.ReadFile(filepath.Join(getRepository(t), "packaging/systemd/kalcount-relay@.service.d/common.conf"))
	assert.RequireNoError(t, err)
	expectText(t, string(unit), "\nRestart=always\n")
}
