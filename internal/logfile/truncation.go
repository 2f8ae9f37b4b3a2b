package logfile

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

// markerByte is in no UTF-8 text.
const markerByte = 0xff

// truncationMarker detects a file that was emptied, even if it has got the same bytes again. It is a private mapping of the file's
// first page, filled with markerByte. Linux discards such a copy when it truncates the file; other systems may keep it.
type truncationMarker struct {
	page []byte
	// The birth time changes when overlayfs copies a file to its upper layer. A descriptor from before that maps the lower file, which
	// nothing writes. firstBirthTime is as of the descriptor's opening, and birthTime as of set.
	firstBirthTime, birthTime time.Time
}

// set does nothing if the marker is set, or the file is empty or cannot be mapped.
func (m *truncationMarker) set(file *os.File, size int64) {
	if m.page != nil || size == 0 {
		return
	}
	if m.birthTime = getBirthTime(file); !m.birthTime.Equal(m.firstBirthTime) {
		upper, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
		if err != nil {
			return
		}
		defer upper.Close()
		file = upper
	}
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	if err == nil {
		m.page = page
		// After a fault the file has been truncated already, which isLost then reports.
		accessMapping(func() { copy(page, bytes.Repeat([]byte{markerByte}, len(page))) })
	}
}

// isLost reports whether file may have been emptied since set.
func (m *truncationMarker) isLost(file *os.File) bool {
	isKept := m.page == nil
	if !isKept && getBirthTime(file).Equal(m.birthTime) {
		accessMapping(func() { isKept = m.page[0] == markerByte })
	}
	return !isKept
}

func (m *truncationMarker) clear() {
	if m.page != nil {
		_ = unix.Munmap(m.page) // The mapping is valid.
		m.page = nil
	}
}

// accessMapping ends access at its first fault, which a page beyond the end of its file causes.
func accessMapping(access func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	access()
}
