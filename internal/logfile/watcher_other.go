//go:build !linux

package logfile

// watcher does nothing on this system, so the follower finds new files once a second.
type watcher struct{}

func startWatcher(func()) *watcher { return &watcher{} }

func (*watcher) watchDirectory(string) {}

func (*watcher) close() {}
