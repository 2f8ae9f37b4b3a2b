//go:build !linux

package storage

import "os"

// syncFileData makes the contents and size of file durable.
func syncFileData(file *os.File) error { return file.Sync() }
