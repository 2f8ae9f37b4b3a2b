package installed_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
)

// The conversion of an earlier release's approvals deletes the files that it has not found.
func TestOnlyAMissingDirectoryIsListedAsEmpty(t *testing.T) {
	cfg := &config.Config{ApprovedDirectory: filepath.Join(t.TempDir(), "approved")}
	_, err := installed.Open(cfg).ListPaths(regexp.MustCompile("."), "")
	assert.RequireNoError(t, err)
	// A loop of links fails for root too.
	assert.RequireNoError(t, os.Symlink(cfg.ApprovedDirectory, cfg.ApprovedDirectory))
	_, err = installed.Open(cfg).ListPaths(regexp.MustCompile("."), "")
	assert.ExpectError(t, err, cfg.ApprovedDirectory)
}
