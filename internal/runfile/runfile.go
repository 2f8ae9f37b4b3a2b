// Package runfile keeps, in a directory beside a relay's event socket, what a source cannot tell the relay over that socket.
//
// Every file is empty, and its name and time depend on no event.
package runfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// runNameFormat has a hello's StartMilliseconds, Batch and Source.
const runNameFormat = "run-%d-%t-%s"

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// Directory is the path of the directory. The relay creates it, so a source with a wrong socket path stores nothing.
type Directory string

// FindDirectory returns the directory of the socket at socketPath, which need not exist.
func FindDirectory(socketPath string) Directory {
	for range maxLinkCount {
		destination, err := os.Readlink(socketPath)
		if err != nil {
			break
		}
		if parent, _ := filepath.Split(socketPath); !filepath.IsAbs(destination) {
			destination = parent + destination
		}
		socketPath = destination
	}
	return Directory(socketPath + ".sources")
}

// formatPath does not clean the path as filepath.Join does, because ".." after a link is not the link's lexical parent.
func (d Directory) formatPath(name string) string { return string(d) + "/" + name }

// Create gives write access to the users of the socket. A groupID of -1 keeps the default group.
func (d Directory) Create(groupID int) error {
	if err := os.Mkdir(string(d), 0o770); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// The socket's directory may be shared, and a link there must not give the group another directory.
	directory, err := os.OpenFile(string(d), os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	return errors.Join(directory.Chown(-1, groupID), directory.Chmod(0o770), directory.Close())
}

func formatRunName(hello tick.Hello) string {
	return fmt.Sprintf(runNameFormat, hello.StartMilliseconds, hello.Batch, hello.Source)
}

func (d Directory) formatRunPath(hello tick.Hello) string {
	return d.formatPath(formatRunName(hello))
}

// SaveRun records a source that is running, but has no welcome. hello.Source must be valid in a file name.
func (d Directory) SaveRun(hello tick.Hello) error {
	return d.saveFile(d.formatRunPath(hello), time.Time{})
}

// CreateRun is SaveRun without the wait for the disk. The record survives a power loss after syncRun, which the caller must call once.
func (d Directory) CreateRun(hello tick.Hello) (syncRun func() error, err error) {
	return d.createFile(d.formatRunPath(hello), time.Time{})
}

// RemoveRun removes the record of a source that the relay knows.
func (d Directory) RemoveRun(hello tick.Hello) error { return os.Remove(d.formatRunPath(hello)) }

// ListRuns returns the first hello of each recorded source.
func (d Directory) ListRuns() (hellos []tick.Hello, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if hello, isValid := parseRunName(entry.Name()); isValid {
			hellos = append(hellos, hello)
		}
	}
	return hellos, err
}

func parseRunName(name string) (hello tick.Hello, isValid bool) {
	_, err := fmt.Sscanf(name, runNameFormat, &hello.StartMilliseconds, &hello.Batch, &hello.Source)
	if fields := strings.SplitN(name, "-", 4); len(fields) == 4 {
		hello.Source = fields[3] // Sscanf stops at a space.
	}
	hello.Version, hello.Start = tick.Version, hello.StartMilliseconds/1000
	hello.Acknowledged = hello.Start - 1
	return hello, err == nil && hello.Start > 0 && hello.Start <= tick.MaxTick && formatRunName(hello) == name
}

func hashLogPath(logPath string) string {
	absolute, _ := filepath.Abs(logPath) // Without a working directory, a relative path names no log.
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(absolute)))
}

// Mark is the name of a file whose time is one until which a follower has sent every line of its log.
type Mark string

// GetReadMark returns the mark that the follower of logPath sets at the first heartbeat, and when it stops after one.
func GetReadMark(logPath string) Mark { return Mark("read-" + hashLogPath(logPath)) }

// GetPauseMark returns the mark that it sets when it stops without heartbeats, together with the run of BuildPauseHello.
func GetPauseMark(logPath string) Mark { return Mark("pause-" + hashLogPath(logPath)) }

// BuildPauseHello returns the hello of the source that stands for the time from pausedAt until the follower's next start.
func BuildPauseHello(logPath string, pausedAt time.Time) tick.Hello {
	start := pausedAt.Unix() + 1
	source := fmt.Sprint(hashLogPath(logPath), pausedAt.UnixNano()) // The relay ignores an ID that has ended.
	return tick.Hello{Version: tick.Version, Source: source, Start: start, StartMilliseconds: start * 1000, Acknowledged: start - 1, Batch: true}
}

// SaveMark durably sets the time of mark.
func (d Directory) SaveMark(mark Mark, markedAt time.Time) error {
	_ = d.RemoveMark(mark) // Only its owner can set the time of an earlier file.
	return d.saveFile(d.formatPath(string(mark)), markedAt)
}

// GetMarkTime returns the time of mark, or zero.
func (d Directory) GetMarkTime(mark Mark) time.Time {
	info, err := os.Stat(d.formatPath(string(mark)))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// RemoveMark removes the file of mark.
func (d Directory) RemoveMark(mark Mark) error {
	return os.Remove(d.formatPath(string(mark)))
}

// saveFile durably creates an empty file. A zero modifiedAt is the current time.
func (d Directory) saveFile(path string, modifiedAt time.Time) error {
	syncFile, err := d.createFile(path, modifiedAt)
	if err != nil {
		return err
	}
	return syncFile()
}

// createFile creates an empty file, and returns the function that makes it durable and closes it.
func (d Directory) createFile(path string, modifiedAt time.Time) (syncFile func() error, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return func() error {
		if err := errors.Join(os.Chtimes(path, modifiedAt, modifiedAt), file.Sync(), file.Close()); err != nil {
			return err
		}
		return d.syncEntries()
	}, nil
}

func (d Directory) syncEntries() error {
	directory, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
