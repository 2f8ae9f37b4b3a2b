package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestRestoreCreatesTheSubdirectoryOfTheEventSocket(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	cfg.EventSocket = filepath.Join(filepath.Dir(cfg.Path), "run", "events.sock")
	archivePath, _ := createArchive(t, cfg)
	t.Chdir(t.TempDir())
	restored, err := Restore(archivePath, "restored")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, restored.EventSocket, "/restored/run/events.sock")
	_, err = os.Stat(filepath.Dir(restored.EventSocket))
	assert.RequireNoError(t, err)
}
