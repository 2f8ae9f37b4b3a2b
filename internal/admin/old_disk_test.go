package admin

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestDiskImageUndoesNoWithdrawal(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(13)))
	image := t.TempDir()
	assert.RequireNoError(t, os.CopyFS(image, os.DirFS(filepath.Dir(cfg.Path))))
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(configtest.RelayCount)))
	reverted, err := config.Load(filepath.Join(image, config.FileName))
	assert.RequireNoError(t, err)
	var violation error
	if countRosters(t, reverted) > 1 {
		violation = errors.New("the reverted node approves the withdrawn roster")
	}
	knownissue.ExpectFailure(t, "disk-image-undoes-withdrawal", violation, "approves the withdrawn roster")
}
