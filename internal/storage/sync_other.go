//go:build !linux

package storage

import "os"

// syncData makes the contents and size of file durable.
func syncData(file *os.File) error { return file.Sync() }
