package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// rotationSuffixPattern matches what a rotation appends to the log's name, as in events.log.1 and events.log-20270109.
var rotationSuffixPattern = regexp.MustCompile(`^[.-][0-9_-]+$`)

// openNewFiles appends the files that have been the log since the last call. While the log is the same, it costs one stat.
func (f *Follower) openNewFiles() error {
	if info, err := os.Stat(f.path); err == nil && f.isOpen(info) {
		return nil
	}
	// The rotated files are beside the target of a symbolic link.
	resolvedPath, _ := filepath.EvalSymlinks(f.path)
	directory, name := filepath.Split(cmp.Or(resolvedPath, f.path))
	directory = cmp.Or(directory, "./")
	f.watcher.watchDirectory(directory)

	knownCount := len(f.files)
	var log *logFile
	var logErr error
	var listed []os.FileInfo
	// A listing can miss a file that is being renamed, so the last one must find nothing new.
	for previousCount := -1; previousCount != len(f.files); {
		previousCount = len(f.files)
		listed = append(listed, f.openRotatedFiles(directory, name, knownCount == 0)...)
		opened, err := f.openFile(f.path)
		log = cmp.Or(opened, log)
		logErr = err
	}
	f.closedFiles = slices.DeleteFunc(f.closedFiles, func(closed os.FileInfo) bool { return !containsFile(listed, closed) })
	computeRank := func(file *logFile) int {
		switch {
		case file.isCompressed():
			return 0
		case file == log:
			return 3
		case file.info.Size() == 0: // The writer may yet open it, and its modification time is that of its creation.
			return 2
		}
		return 1
	}
	slices.SortStableFunc(f.files[knownCount:], func(a, b *logFile) int {
		return cmp.Or(computeRank(a)-computeRank(b), a.info.ModTime().Compare(b.info.ModTime()))
	})
	return logErr
}

// openRotatedFiles opens the new rotated files, and describes all. Only a follower that is starting may lack the bytes
// of a compressed one, and it takes those up to the age f.retention.
func (f *Follower) openRotatedFiles(directory, logName string, isStarting bool) (listed []os.FileInfo) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.reportError(err)
	}
	// Among equal modification times, LOG.2 is older than LOG.1.
	for _, entry := range slices.Backward(entries) {
		plainName, isCompressed := strings.CutSuffix(entry.Name(), ".gz")
		if suffix, hasPrefix := strings.CutPrefix(plainName, logName); !hasPrefix || !rotationSuffixPattern.MatchString(suffix) {
			continue
		}
		info, err := os.Stat(directory + entry.Name())
		if err != nil {
			continue
		}
		listed = append(listed, info)
		// An older file, such as a backup or one that was decompressed, would land within the frame that a rotation divides.
		if !isStarting && f.files[f.current].hasLaterData(info) {
			continue
		}
		// While the plain file exists, its compression is in progress.
		_, plainErr := os.Stat(directory + plainName)
		if isCompressed && (!isStarting || plainErr == nil || time.Since(info.ModTime()) > f.retention) {
			continue
		}
		if file, err := f.openFile(directory + entry.Name()); err != nil {
			f.reportError(err)
		} else if file != nil && isCompressed {
			file.content = &gzipContent{file: file.File}
		}
	}
	return listed
}

// openFile appends the file at path to f.files and returns it, unless it is absent or known.
func (f *Follower) openFile(path string) (*logFile, error) {
	// O_NONBLOCK keeps a FIFO from blocking.
	handle, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file; to follow a pipe, redirect it to --follow -", path)
	}
	if err != nil || f.isOpen(info) || containsFile(f.closedFiles, info) {
		handle.Close()
		return nil, err
	}
	file := &logFile{File: handle, content: handle, info: info}
	f.files = append(f.files, file)
	return file, nil
}

// hasLaterData reports whether both files have data, and file was written after other.
func (file *logFile) hasLaterData(other os.FileInfo) bool {
	info, err := file.Stat()
	return err == nil && min(info.Size(), other.Size()) > 0 && info.ModTime().After(other.ModTime())
}

func (f *Follower) isOpen(info os.FileInfo) bool {
	return slices.ContainsFunc(f.files, func(file *logFile) bool { return os.SameFile(file.info, info) })
}

// containsFile compares sizes too, because a new file can get the inode of a closed one.
func containsFile(infos []os.FileInfo, info os.FileInfo) bool {
	return slices.ContainsFunc(infos, func(other os.FileInfo) bool { return os.SameFile(other, info) && other.Size() == info.Size() })
}
