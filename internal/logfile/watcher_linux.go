package logfile

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// watcher reports that a directory may have a new file, so that the follower opens each before a second rotation can
// compress it. It is only a hint: without inotify, the follower finds new files at its polls.
type watcher struct {
	descriptor int
	events     *os.File
	reader     sync.WaitGroup
}

func startWatcher(notify func()) *watcher {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return &watcher{descriptor: -1}
	}
	w := &watcher{descriptor: descriptor, events: os.NewFile(uintptr(descriptor), "inotify")}
	w.reader.Go(func() {
		for buffer := make([]byte, 4096); ; notify() {
			if _, err := w.events.Read(buffer); err != nil {
				return
			}
		}
	})
	return w
}

func (w *watcher) watchDirectory(path string) {
	_, _ = unix.InotifyAddWatch(w.descriptor, path, unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_ATTRIB) // The next poll tries again.
}

func (w *watcher) close() {
	w.events.Close()
	w.reader.Wait()
}
