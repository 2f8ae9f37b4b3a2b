//go:build !linux

package logfile

import (
	"os"
	"time"
)

// watcher has no events, because kqueue merges those of a directory and omits the names.
type watcher struct{}

func openWatcher() (*watcher, error)                { return &watcher{}, nil }
func (*watcher) addWatch(string, bool) int          { return noWatchID }
func (*watcher) addReaderWatch(*os.File) int        { return noWatchID }
func (*watcher) addWriteWatch(*os.File) int         { return noWatchID }
func (*watcher) removeWatch(int)                    {}
func (*watcher) waitForEvent(timeout time.Duration) { time.Sleep(timeout) }
func (*watcher) readEvents(func(fileEvent))         {}
func (*watcher) close()                             {}
func getBirthTime(*os.File) time.Time               { return time.Time{} }
func getBirthTimeAt(*os.File, string) time.Time     { return time.Time{} }
func readBirthTime(int, string) time.Time           { return time.Time{} }
