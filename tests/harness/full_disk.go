package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// restartInterval is the delay after which a node that has exited on a full disk is started again.
const restartInterval = time.Second

// failedExitTimeout bounds the exit of a keeper after a failed write. It first asks the collectors for the time, for up to 5 s,
// to erase its expired keys.
const failedExitTimeout = 15 * time.Second

// FillDisk makes every write of the node to a file fail, its log's too, by a RLIMIT_FSIZE of 0. That needs no
// privileges; files can still be created, renamed and deleted. Until freeDisk returns, the node may exit, and is
// restarted as by its unit.
func (n *Node) FillDisk() (freeDisk func() error, err error) {
	n.mayExit.Store(true)
	err = n.setFileSizeLimit("0")
	freeRequested := make(chan struct{})
	finished := make(chan error)
	go func() {
		var err error
		for isFull := true; isFull; {
			select {
			case <-freeRequested:
				err = errors.Join(err, n.setFileSizeLimit("unlimited"))
				isFull = false
				// A write that has just failed can still end the process.
				time.Sleep(restartInterval)
				err = errors.Join(err, WaitUntil(failedExitTimeout, n.Name+" listens or has exited", func() bool {
					return n.GetProcessID() == 0 || n.isListening()
				}))
			case <-time.After(restartInterval):
			}
			if n.GetProcessID() == 0 {
				err = errors.Join(err, n.Start())
			}
		}
		n.mayExit.Store(false)
		finished <- err
	}()
	return func() error {
		close(freeRequested)
		return <-finished
	}, err
}

// setFileSizeLimit sets the soft limit of the node's running and future processes.
func (n *Node) setFileSizeLimit(limit string) error {
	n.mutex.Lock()
	n.fileSizeLimit = limit
	n.mutex.Unlock()
	if processID := n.GetProcessID(); processID != 0 {
		return limitProcessTree(strconv.Itoa(processID), limit)
	}
	return nil
}

// limitProcessTree changes the parent first, so that a child that starts meanwhile inherits limit.
func limitProcessTree(processID, limit string) error {
	if output, err := exec.Command("prlimit", "--pid", processID, "--fsize="+limit+":").CombinedOutput(); err != nil && !strings.Contains(string(output), "No such process") {
		return fmt.Errorf("prlimit of process %s: %w: %s", processID, err, output)
	}
	paths, err := filepath.Glob("/proc/" + processID + "/task/*/children")
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for child := range strings.FieldsSeq(string(children)) {
			err = errors.Join(err, limitProcessTree(child, limit))
		}
	}
	return err
}
