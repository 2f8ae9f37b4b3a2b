package promises

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// These actions destroy a node, and follow a runbook at their end. The checker assumes record.Wipe.
const (
	// replace and replaceElsewhere run `kalcount node replace`, without and with --address.
	replace, replaceElsewhere record.Action = "replace", "replace_elsewhere"
	// replacePaused is replaceElsewhere of a node that is only paused, and resumes once its replacement runs.
	replacePaused record.Action = "replace_paused"
	// replaceAfterTypo is replaceElsewhere just after the same command with a wrong address, beside the other sibling.
	replaceAfterTypo record.Action = "replace_after_typo"
	// restore runs `kalcount restore` on the archive of the node's last saveBackup.
	restore record.Action = "restore"
)

// loseState and loseRoundKeys delete one directory, like a volume that is not mounted. The checker assumes record.OldState.
const loseState, loseRoundKeys record.Action = "lose_state", "lose_round_keys"

// restartOnFullDisk is a record.DiskFull that begins with a SIGTERM and a start. The checker assumes record.Kill.
const restartOnFullDisk record.Action = "restart_on_full_disk"

// These actions are no faults, and are not recorded.
const (
	saveBackup record.Action = "save_backup"
	// awaitStatus delays the collector's later faults until `kalcount status` at the node shows no problem of that collector.
	awaitStatus record.Action = "await_status"
	// startTwice starts a second process in the directory of a running node, which must refuse.
	startTwice record.Action = "start_twice"
	// resetSources declares a single daemon at a running relay.
	resetSources record.Action = "reset_sources"
)

const (
	statusInterval = 50 * time.Millisecond
	// statusTimeout is one round.
	statusTimeout = roundSeconds * time.Second
)

var operatorCommands = map[record.Action]func(*harness.Node) error{
	saveBackup:  (*harness.Node).SaveBackup,
	awaitStatus: waitForHealthyStatus,
	startTwice:  startSecondProcess,
	resetSources: func(node *harness.Node) error {
		configError := node.SetConfigValue("source_count", 1)
		_, err := node.RunCommand("reset-sources")
		return errors.Join(configError, err)
	},
}

// waitForHealthyStatus polls without backoff, so that the next fault follows the first such status at once.
func waitForHealthyStatus(node *harness.Node) (err error) {
	for deadline := time.Now().Add(statusTimeout); time.Now().Before(deadline); time.Sleep(statusInterval) {
		var output string
		output, err = node.RunCommand("status")
		// The tally also shows the keepers' lost nodes.
		keeperProblemCount := strings.Count(output, "\nProblem (redundancy_lost): keeper-")
		if err == nil || (node.Role == "tally" && keeperProblemCount > 0 && keeperProblemCount == strings.Count(output, "\nProblem (")) {
			return nil
		}
	}
	return err
}

func startSecondProcess(node *harness.Node) error {
	command := node.NewCommand(node.Role, "--config", node.GetConfigFile())
	var output strings.Builder
	command.Stderr = &output
	if err := command.Start(); err != nil {
		return err
	}
	timer := time.AfterFunc(statusTimeout, func() { _ = command.Process.Kill() })
	if err := command.Wait(); !timer.Stop() || err == nil {
		return fmt.Errorf("a second process ended with %s, expected a refusal within %s: %s", command.ProcessState, statusTimeout, &output)
	}
	return nil
}

// applyOperatorAction is applyAction for the runbooks and for an operator's mistakes with disks.
func (r *run) applyOperatorAction(node *harness.Node, entry *record.Fault) (undo func() error, err error) {
	action := entry.Action
	startAfter := func(createDirectory func() error) func() error {
		return func() error {
			if err := createDirectory(); err != nil {
				return err
			}
			return startNode(node)
		}
	}
	replaceAtNewAddress := startAfter(func() error { return node.Replace(r.network.AllocateAddress()) })
	switch action {
	case record.Unlisted:
		entry.Begin = time.Time{}
		return startAfter(node.Add), nil
	case record.DiskFull, restartOnFullDisk:
		freeDisk, err := node.FillDisk()
		if action == restartOnFullDisk {
			entry.Action = record.Kill
			// The exit status is not 0 without a checkpoint.
			_ = node.Stop()
		}
		return func() error { return errors.Join(freeDisk(), node.WaitUntilListening(startupTimeout)) }, err
	case loseState, loseRoundKeys:
		entry.Action = record.OldState
		node.Kill()
		name := map[record.Action]string{loseState: "state", loseRoundKeys: "round-keys"}[action]
		return func() error { return startNode(node) }, os.RemoveAll(filepath.Join(node.Directory, name))
	}
	entry.Action = record.Wipe
	node.Kill()
	switch action {
	case replace:
		return startAfter(func() error { return node.Replace("") }), node.Wipe()
	case replaceElsewhere:
		return replaceAtNewAddress, node.Wipe()
	case replaceAfterTypo:
		index := slices.Index(node.Siblings, node)
		return func() error {
			_, err := node.Siblings[(index+2)%len(node.Siblings)].RunCommand("node", "replace",
				"--index", strconv.Itoa(index), "--dir", node.Directory+"-typo", "--address", r.network.AllocateAddress())
			return errors.Join(err, replaceAtNewAddress())
		}, node.Wipe()
	case restore:
		return startAfter(func() error { return node.RestoreBackup(node) }), node.Wipe()
	case replacePaused:
		old, err := r.network.CloneNode(node)
		if err != nil {
			return node.Start, err
		}
		r.addCleanup(old.Kill)
		err = errors.Join(old.SetConfigValue("listen", node.ListenAddress), startNode(old), waitForHealthyStatus(old), old.Pause(), node.Wipe())
		return func() error { return errors.Join(replaceAtNewAddress(), old.Resume()) }, err
	}
	panic("unknown action " + action)
}

func startNode(node *harness.Node) error {
	if err := node.Start(); err != nil {
		return err
	}
	return node.WaitUntilListening(startupTimeout)
}
