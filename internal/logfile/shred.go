package logfile

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"strings"
)

// With compress and shred, logrotate overwrites a rotated file from its first byte on, once the compressed copy is complete.

// recordStarts keeps the first bytes of each file, by which its shredding and its compressed copy are recognized.
func (f *Follower) recordStarts() {
	for _, file := range f.files {
		if !file.isCompressed() && len(file.start) < fingerprintBytes {
			if start := readStart(file, fingerprintBytes); bytes.HasPrefix(start, file.start) {
				file.start = start
			}
		}
	}
}

func readStart(file *logFile, size int) []byte {
	start := make([]byte, size)
	size, _ = file.content.ReadAt(start, 0) // An unreadable file counts as empty.
	return start[:size]
}

// replaceShreddedFile continues in the compressed copy of a rotated file that has been overwritten, and reports whether it does.
// Otherwise, whatever was read from the file before this call is intact, or there is no copy.
func (f *Follower) replaceShreddedFile(file *logFile) bool {
	const comparedBytes = 512
	expected := file.start[:min(len(file.start), comparedBytes)]
	if file.isCompressed() || bytes.Equal(readStart(file, len(expected)), expected) {
		return false
	}
	// After copytruncate, the writer goes on in this file.
	if info, err := os.Stat(f.path); err == nil && os.SameFile(info, file.info) {
		return false
	}
	directory, logName := f.resolvePath()
	entries, _ := os.ReadDir(directory) // The scans report this error.
	// A source with equal events can have several files with one start, of which the newest has the lowest number.
	for _, entry := range entries {
		if plainName, isCompressed := strings.CutSuffix(entry.Name(), ".gz"); !isCompressed || !isRotatedName(plainName, logName) {
			continue
		}
		handle, _, err := openRegularFile(directory + entry.Name())
		if err != nil {
			continue
		}
		if copied := (&logFile{File: handle, content: &gzipContent{file: handle}}); bytes.Equal(readStart(copied, len(file.start)), file.start) {
			file.shredded, file.File, file.content = file.File, copied.File, copied.content
			return true
		}
		handle.Close()
	}
	return false
}

// resolvePath follows a symbolic link, beside whose target the rotated files are. directory ends with a slash.
func (f *Follower) resolvePath() (directory, name string) {
	resolvedPath, _ := filepath.EvalSymlinks(f.path)
	directory, name = filepath.Split(cmp.Or(resolvedPath, f.path))
	return cmp.Or(directory, "./"), name
}
