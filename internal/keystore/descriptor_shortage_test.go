package keystore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestErasureWithoutFileDescriptorsKeepsTheNamesForTheNextAttempt(t *testing.T) {
	directory, links := t.TempDir(), t.TempDir()
	root, err := os.OpenRoot(directory)
	assert.RequireNoError(t, err)
	defer root.Close()
	names := []string{formatKeyFileName(testKeyID), formatKeyFileName(testKeyID) + replacementSuffix}
	for _, name := range names {
		assert.RequireNoError(t, errors.Join(root.WriteFile(name, []byte("secret"), 0o600), os.Link(filepath.Join(directory, name), filepath.Join(links, name))))
	}
	var limit syscall.Rlimit
	assert.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	err = eraseKeyFile(root, names[0])
	if assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("the erasure returns %v, expected %v", err, syscall.EMFILE)
	}
	assert.RequireNoError(t, eraseKeyFile(root, names[0]))
	for _, name := range names {
		if content, err := os.ReadFile(filepath.Join(links, name)); err != nil || len(bytes.Trim(content, "\x00")) > 0 {
			t.Errorf("%s has the content %q with the error %v, expected zeros", name, content, err)
		}
	}
}
