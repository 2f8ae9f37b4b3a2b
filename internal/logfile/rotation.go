package logfile

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/splice"
	"github.com/kalvane/kalcount/internal/stream/runfile"
)

// fingerprintBytes holds a heartbeat of all but the busiest sources.
const fingerprintBytes = 64 << 10

// rotationSuffixPattern matches what a rotation appends to the log's name, as in events.log.1 and events.log-20270109.
var rotationSuffixPattern = regexp.MustCompile(`^[.-][0-9_-]+$`)

// openNewFiles appends the files that have been the log since the last call. While the log is the same, it costs one stat.
func (f *Follower) openNewFiles() error {
	defer f.recordStarts()
	if info, err := os.Stat(f.path); err == nil && f.isOpen(info) {
		return nil
	}
	directory, name := f.resolvePath()
	f.watcher.watchDirectory(directory)

	// The compressed copy of a shredded file must not pass for a new one.
	for _, file := range f.files {
		f.replaceShreddedFile(file)
	}
	knownCount := len(f.files)
	var log *logFile
	var logErr error
	var listing map[string]uint64
	// A listing can miss a file that is being renamed, so the last one must equal its predecessor, and find nothing new.
	for isStable := false; !isStable; {
		previousCount := len(f.files)
		previousListing := listing
		listing = f.openRotatedFiles(directory, name, knownCount)
		opened, err := f.openFile(f.path)
		log = cmp.Or(opened, log)
		logErr = err
		isStable = previousListing != nil && previousCount == len(f.files) && maps.Equal(previousListing, listing)
	}
	inodes := slices.Collect(maps.Values(listing))
	f.closedFiles = slices.DeleteFunc(f.closedFiles, func(closed fileIdentity) bool { return !slices.Contains(inodes, closed.inode) })
	// A file may have been written and rotated since its opening.
	for _, file := range f.files[knownCount:] {
		if info, err := file.Stat(); err == nil {
			file.info = info
		}
	}
	computeRank := func(file *logFile) int {
		switch {
		case file.isCompressed():
			return 0
		case file == log && !slices.Contains(inodes, getInode(file.info)):
			return 3
		case file.info.Size() == 0: // The writer may yet open it, and its modification time is that of its creation.
			return 2
		}
		return 1
	}
	slices.SortStableFunc(f.files[knownCount:], func(a, b *logFile) int {
		return cmp.Or(computeRank(a)-computeRank(b), a.info.ModTime().Compare(b.info.ModTime()))
	})
	if added := f.files[knownCount:]; slices.ContainsFunc(added, (*logFile).isCompressed) {
		orderByHeartbeats(added)
	}
	return logErr
}

// openRotatedFiles opens the new rotated files, and returns the inodes of all by name, or 0 for one that has just gone.
// The first knownCount of f.files precede them.
func (f *Follower) openRotatedFiles(directory, logName string, knownCount int) map[string]uint64 {
	listing := map[string]uint64{}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.reportError(err)
	}
	// Among equal modification times, LOG.2 is older than LOG.1.
	for _, entry := range slices.Backward(entries) {
		plainName, isCompressed := strings.CutSuffix(entry.Name(), ".gz")
		if !isRotatedName(plainName, logName) {
			continue
		}
		info, err := os.Stat(directory + entry.Name())
		if err != nil {
			listing[entry.Name()] = 0
			continue
		}
		listing[entry.Name()] = getInode(info)
		// An older file, such as a backup or one that was decompressed, would land within the frame that a rotation divides.
		if knownCount > 0 && f.files[f.current].hasLaterData(info) {
			continue
		}
		// While the plain file exists, its compression is in progress.
		_, plainErr := os.Stat(directory + plainName)
		if isCompressed && (plainErr == nil || time.Since(info.ModTime()) > f.retention) {
			continue
		}
		if file, err := f.openFile(directory + entry.Name()); err != nil {
			f.reportError(err)
		} else if file != nil && isCompressed {
			file.content = &gzipContent{file: file.File}
			if f.isRepeat(file, f.files[:knownCount]) {
				f.files = f.files[:len(f.files)-1]
				file.Close()
			}
		}
	}
	return listing
}

func isRotatedName(name, logName string) bool {
	suffix, hasPrefix := strings.CutPrefix(name, logName)
	return hasPrefix && rotationSuffixPattern.MatchString(suffix)
}

func openRegularFile(path string) (*os.File, os.FileInfo, error) {
	// O_NONBLOCK keeps a FIFO from blocking.
	handle, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	info, err := handle.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file; to follow a pipe, redirect it to --follow -", path)
	}
	if err != nil {
		handle.Close()
		return nil, nil, err
	}
	return handle, info, nil
}

// openFile appends the file at path to f.files and returns it, unless it is absent or known.
func (f *Follower) openFile(path string) (*logFile, error) {
	handle, info, err := openRegularFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if f.isOpen(info) || f.isClosed(identifyFile(handle, info), path == f.path) {
		handle.Close()
		return nil, nil
	}
	file := &logFile{File: handle, content: splice.Reader{File: handle}, info: info}
	f.files = append(f.files, file)
	return file, nil
}

// isRepeat reports whether a compressed file precedes one of known, or has the content of one or of a closed file. A compressor
// need not keep the modification time.
func (f *Follower) isRepeat(compressed *logFile, known []*logFile) bool {
	expected := compressed.readFingerprint()
	return slices.Contains(f.closedFingerprints[:], expected) || slices.ContainsFunc(known, func(file *logFile) bool {
		return file.hasLaterData(compressed.info) || file.readFingerprint() == expected
	})
}

// fingerprint is the hash of the start and the size of a file's content. Files of a steady source often have equal sizes.
// It outlives the file, so it must not show the size by itself.
type fingerprint [sha256.Size]byte

func (file *logFile) readFingerprint() fingerprint {
	return sha256.Sum256(binary.BigEndian.AppendUint32(readStart(file, fingerprintBytes), file.readContentSize()))
}

// readContentSize returns the decompressed size modulo 2^32, which is a gzip file's last field.
func (file *logFile) readContentSize() uint32 {
	size, _ := file.Seek(0, io.SeekEnd)
	if !file.isCompressed() {
		return uint32(size)
	}
	var field [4]byte
	_, _ = file.ReadAt(field[:], size-int64(len(field)))
	return binary.LittleEndian.Uint32(field[:])
}

// hasLaterData reports whether both files have data, and file was written after other.
func (file *logFile) hasLaterData(other os.FileInfo) bool {
	info, err := file.Stat()
	return err == nil && min(info.Size(), other.Size()) > 0 && info.ModTime().After(other.ModTime())
}

func (f *Follower) isOpen(info os.FileInfo) bool {
	return slices.ContainsFunc(f.files, func(file *logFile) bool { return os.SameFile(file.info, info) })
}

// fileIdentity tells a closed file from a new one that has got its inode. It outlives the file, so it has no size.
type fileIdentity struct {
	inode uint64
	// birthTime is 0 if the file system has none.
	birthTime, modificationTime int64
}

func identifyFile(file *os.File, info os.FileInfo) fileIdentity {
	return fileIdentity{getInode(info), runfile.ReadBirthTime(file), info.ModTime().UnixNano()}
}

// isClosed ignores a later change of a rotated file, such as its shredding. A file that has become the log again is written anew.
func (f *Follower) isClosed(file fileIdentity, isLog bool) bool {
	return slices.ContainsFunc(f.closedFiles, func(closed fileIdentity) bool {
		if !isLog && file.birthTime != 0 {
			closed.modificationTime = file.modificationTime
		}
		return closed == file
	})
}

func getInode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
