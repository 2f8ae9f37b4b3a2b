package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func expectEntries(t *testing.T, directory string, expected ...string) {
	t.Helper()
	names, err := fs.Glob(os.DirFS(directory), "*")
	if err != nil || !slices.Equal(names, expected) {
		t.Fatalf("the directory has %q, expected %q; error %v", names, expected, err)
	}
}

func writeTwoFiles(directory string) error {
	return errors.Join(os.WriteFile(filepath.Join(directory, "a"), nil, 0o600), os.WriteFile(filepath.Join(directory, "b"), nil, 0o600))
}

func TestEmptyVolumeIsFilledOnceAndKeepsItsInode(t *testing.T) {
	directory := t.TempDir()
	assert.RequireNoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	before, err := os.Stat(directory)
	assert.RequireNoError(t, err)
	err = CreateDirectory(directory, func(stagingPath string) error { return errors.Join(writeTwoFiles(stagingPath), errors.New("injected")) })
	assert.ExpectError(t, err, "injected")
	expectEntries(t, directory, "lost+found")

	assert.RequireNoError(t, CreateDirectory(directory, writeTwoFiles))
	expectEntries(t, directory, "a", "b", "lost+found")
	if after, err := os.Stat(directory); err != nil || !os.SameFile(before, after) {
		t.Errorf("the directory was replaced; error %v", err)
	}
	assert.ExpectError(t, CreateDirectory(directory, writeTwoFiles), "file exists")
}

func TestRepeatedCommandFinishesAnInterruptedMove(t *testing.T) {
	directory := t.TempDir()
	completePath := filepath.Join(directory, completeName)
	assert.RequireNoError(t, createStagedDirectory(completePath, writeTwoFiles))
	assert.RequireNoError(t, os.Rename(filepath.Join(completePath, "a"), filepath.Join(directory, "a")))
	assert.ExpectError(t, CreateDirectory(directory, func(string) error { return errors.New("populated twice") }), "file exists")
	expectEntries(t, directory, "a", "b")
}
