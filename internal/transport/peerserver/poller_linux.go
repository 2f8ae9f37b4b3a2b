package peerserver

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// idlePoller waits for all idle connections on one goroutine. A goroutine for each would take 2.7 KB, and every
// garbage collection would scan its stack. See journal/tally-cpu.md.
type idlePoller struct {
	// file is an epoll instance, for which the runtime's own poller waits.
	file *os.File
	raw  syscall.RawConn

	mutex sync.Mutex
	// waiting maps a socket's descriptor to its connection.
	waiting map[int32]*wire.RecordConn
}

// openIdlePoller returns nil if the system has no epoll instance to spare.
func openIdlePoller() *idlePoller {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	if unix.SetNonblock(descriptor, true) != nil {
		_ = unix.Close(descriptor)
		return nil
	}
	p := &idlePoller{file: os.NewFile(uintptr(descriptor), "epoll"), waiting: map[int32]*wire.RecordConn{}}
	p.raw, _ = p.file.SyscallConn() // This fails only for a nil file.
	go p.dispatchEvents()
	return p
}

// close ends dispatchEvents, and makes later calls of notifyWhenReadable return false.
func (p *idlePoller) close() {
	if p != nil {
		p.file.Close()
	}
}

// notifyWhenReadable calls notify once, when the socket of records has data, has failed or is closed, and possibly
// earlier. notify must not block. If the result is false, notify is never called.
func (p *idlePoller) notifyWhenReadable(records *wire.RecordConn, notify func()) (isWaiting bool) {
	raw := getRawConnection(records.Conn)
	if p == nil || raw == nil {
		return false
	}
	// An event or a Close that follows Control finds onReadable, and after a Close, Control fails.
	records.BeginWait(func() (onReadable func()) {
		_ = raw.Control(func(descriptor uintptr) {
			if isWaiting = p.addSocket(int32(descriptor), records); isWaiting {
				onReadable = func() {
					p.removeSocket(int32(descriptor), records)
					notify()
				}
			}
		})
		return onReadable
	})
	return isWaiting
}

// addSocket arms one event. The kernel forgets the socket when it is closed.
func (p *idlePoller) addSocket(descriptor int32, records *wire.RecordConn) (isAdded bool) {
	p.mutex.Lock()
	p.waiting[descriptor] = records
	p.mutex.Unlock()
	_ = p.raw.Control(func(instance uintptr) {
		event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: descriptor}
		isAdded = unix.EpollCtl(int(instance), unix.EPOLL_CTL_MOD, int(descriptor), event) == nil ||
			unix.EpollCtl(int(instance), unix.EPOLL_CTL_ADD, int(descriptor), event) == nil
	})
	if !isAdded {
		p.removeSocket(descriptor, records)
	}
	return isAdded
}

func (p *idlePoller) removeSocket(descriptor int32, records *wire.RecordConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waiting[descriptor] == records {
		delete(p.waiting, descriptor)
	}
}

// dispatchEvents returns after close.
func (p *idlePoller) dispatchEvents() {
	events := make([]unix.EpollEvent, 256)
	_ = p.raw.Read(func(descriptor uintptr) (isDone bool) {
		for {
			// A timeout of 0 never sleeps, so no signal interrupts the call, and the scheduler need not know of it.
			result, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
			count := int(result)
			for _, event := range events[:max(count, 0)] {
				p.mutex.Lock()
				records := p.waiting[event.Fd]
				p.mutex.Unlock()
				if records != nil {
					records.NotifyReader()
				}
			}
			if count < len(events) {
				return false
			}
		}
	})
}
