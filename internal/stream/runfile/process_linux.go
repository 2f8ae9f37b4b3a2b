package runfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/kalvane/kalcount/internal/stream/bootclock"
)

// processDirectory is a variable for tests.
var processDirectory = "/proc"

// processIdentity is ID-START. The start time tells a process from a later one with its ID, and is empty if it could not be read.
type processIdentity string

// processStatus has fields of /proc/ID/stat.
type processStatus struct {
	groupID, startTime string
	hasExited          bool
}

// readProcessScope identifies the boot, and the namespaces in which a processIdentity is valid.
func readProcessScope() (bootID, namespaceID string, err error) {
	bootID, bootErr := bootclock.ReadBootID()
	processNamespace, err := os.Readlink("/proc/self/ns/pid")
	timeNamespace, _ := os.Readlink("/proc/self/ns/time") // It needs Linux 5.6.
	return bootID, strings.Trim(processNamespace, "pid:[]") + "-" + strings.Trim(timeNamespace, "time:[]"), errors.Join(bootErr, err)
}

func readProcessStatus(processID string) (processStatus, error) {
	// These indexes count from the field after the command's name, which can have any characters.
	const stateIndex, groupIndex, threadCountIndex, startTimeIndex = 0, 2, 17, 19
	text, err := os.ReadFile(processDirectory + "/" + processID + "/stat")
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if err != nil || len(fields) <= startTimeIndex {
		return processStatus{}, errors.Join(err, fmt.Errorf("process %s has no status", processID))
	}
	return processStatus{fields[groupIndex], fields[startTimeIndex], fields[stateIndex] == "Z" && fields[threadCountIndex] == "1"}, nil
}

func identifyProcess(processID int) processIdentity {
	status, _ := readProcessStatus(strconv.Itoa(processID))
	return processIdentity(fmt.Sprintf("%d-%s", processID, status.startTime))
}

// readStatus also reports whether the ID now belongs to another process, which is possible only after the end of its group.
func (p processIdentity) readStatus() (processID int, status processStatus, isReused bool, err error) {
	digits, startTime, _ := strings.Cut(string(p), "-")
	if processID, err = strconv.Atoi(digits); err != nil || processID <= 0 {
		return 0, status, true, nil
	}
	status, err = readProcessStatus(strconv.Itoa(processID))
	return processID, status, err == nil && startTime != "" && status.startTime != startTime, err
}

// hasProcess takes an ID as kill does, and sends no signal. It also finds a process that /proc hides, such as one that is not dumpable.
func hasProcess(processID int) bool { return !errors.Is(syscall.Kill(processID, 0), syscall.ESRCH) }

func (p processIdentity) isRunning() bool {
	processID, status, isReused, err := p.readStatus()
	if err != nil {
		return hasProcess(processID)
	}
	return !isReused && !status.hasExited
}

// hasRunningGroup reports whether a process runs in the group that has the ID of p. That may have no leader any more.
func (p processIdentity) hasRunningGroup() bool {
	groupID, _, isReused, _ := p.readStatus()
	// The ID -1 would name every process.
	if isReused || groupID == 1 || !hasProcess(-groupID) {
		return false
	}
	entries, _ := os.ReadDir(processDirectory)
	var members []processStatus
	for _, entry := range entries {
		if status, err := readProcessStatus(entry.Name()); err == nil && status.groupID == strconv.Itoa(groupID) {
			members = append(members, status)
		}
	}
	if len(members) == 0 {
		return hasProcess(-groupID)
	}
	return slices.ContainsFunc(members, func(member processStatus) bool { return !member.hasExited })
}
