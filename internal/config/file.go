package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/kalvane/kalcount/internal/storage"
)

// ReplaceFile writes a public file atomically and durably, so that a running node never reads a part of it.
// If path is a symbolic link, it replaces the target.
func ReplaceFile(path string, data []byte) error {
	path = resolveLinks(path)
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, 0o644, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return storage.SyncDirectory(directory)
}

// CreateFile durably writes a file that must not exist. It leaves no file behind if writing fails.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return storage.SyncDirectory(filepath.Dir(path))
}

// CreateDirectory creates a directory that must not exist, and calls populate. If that fails, it removes the
// directory again.
func CreateDirectory(path string, populate func() error) error {
	parent := filepath.Dir(filepath.Clean(path))
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil {
		return err
	}
	if err := populate(); err != nil {
		return errors.Join(err, os.RemoveAll(path))
	}
	return storage.SyncDirectory(parent)
}
