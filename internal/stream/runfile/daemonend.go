package runfile

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/stream/bootclock"
)

// daemonEnd is an empty file in the run directory. It has the uptime at which an orphaned daemon was first seen to have ended, because
// a frame from before then can reach the relay at any later time.
type daemonEnd struct {
	bootID             string
	uptimeMilliseconds int64
}

func formatDaemonEndPath(directory, name, bootID string, uptimeMilliseconds int64) string {
	return joinPath(directory, fmt.Sprintf("%s%s.%s.%d", daemonEndPrefix, name, bootID, uptimeMilliseconds))
}

func listDaemonEnds(directory, name string) (ends []daemonEnd) {
	entries, _ := os.ReadDir(directory) // The relay reports a directory that it cannot read.
	for _, entry := range entries {
		rest, hasPrefix := strings.CutPrefix(entry.Name(), daemonEndPrefix+name+".")
		bootID, digits, _ := strings.Cut(rest, ".")
		if uptime, err := strconv.ParseInt(digits, 10, 64); hasPrefix && err == nil {
			ends = append(ends, daemonEnd{bootID, uptime})
		}
	}
	return ends
}

// CheckOrphanedDaemons returns, by boot ID, the uptime in milliseconds until which a daemon of the source name may have run without its
// producer. If one still runs, it does DaemonLock.RestoreRun, so that the current run has no heartbeat after that uptime.
func CheckOrphanedDaemons(socketPath, name string) map[string]int64 {
	directory := GetDirectory(socketPath)
	runID, isRunning := findOrphanedRun(directory, name)
	if isRunning {
		restoreRun(joinPath(directory, name), runID)
	}
	ends := listDaemonEnds(directory, name)
	bootID, _ := bootclock.ReadBootID() // Without it, no daemon is found running.
	now := bootclock.ReadUptime().Milliseconds()
	uptimes := map[string]int64{}
	for _, end := range ends {
		// Another machine, from which the directory has returned, has taken this boot for an ended one.
		if end.bootID != bootID || end.uptimeMilliseconds <= now {
			uptimes[end.bootID] = max(uptimes[end.bootID], end.uptimeMilliseconds)
		}
	}
	if isRunning {
		uptimes[bootID] = now
	}
	return uptimes
}
