package installed_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/migrate"
)

var modelSeedCount = flag.Uint64("model-seeds", 24, "number of schedules of TestRandomCommandsReviveNoApproval")

// The model knows which commands each node has heard of, and nothing of versions, clocks or files.
const (
	modelNodeCount, modelFileCount, modelStepCount = 3, 5, 40
)

type commandSet = map[int]bool

// modelCommand approves the roster with size relays. past holds the indexes of the commands that its node knew.
type modelCommand struct {
	size int
	past commandSet
}

// modelRound has used the roster with size relays, and was signed by a node that knew the commands in past.
type modelRound = modelCommand

type modelNode struct {
	config *config.Config
	known  commandSet
	// appliedCount is the number of rounds that the node has applied.
	appliedCount int
	// isRestored is set from a restore until the next start.
	isRestored bool
}

type modelBackup struct {
	path  string
	state modelNode
}

type model struct {
	t        *testing.T
	random   *rand.Rand
	commands []modelCommand
	rounds   []modelRound
	nodes    [modelNodeCount]modelNode
	// isUndated holds the commands between a restore and the next start, which a node takes for later than a missed approval.
	isUndated commandSet
	// isFollowed holds the indexes of the signed rosters among commands. signedAt is the date of the latest.
	isFollowed commandSet
	signedAt   time.Time
	backups    []modelBackup
	// releasedCount is the number of commands under v0.2.0.
	releasedCount int
	trace         []string
}

// newModel upgrades nodes of v0.2.0, of which each has missed some of the latest commands, and has a random revision.
func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, isUndated: commandSet{}, isFollowed: commandSet{}, signedAt: time.Now().AddDate(2, 0, 0), random: rand.New(rand.NewPCG(seed, 0))}
	letters := "a"
	m.commands = []modelCommand{{size: 12}}
	for range m.random.IntN(5) {
		offset := m.random.IntN(modelFileCount)
		letters = letters + string(rune('a'+offset))
		m.commands = append(m.commands, modelCommand{12 + offset, listFirst(len(m.commands))})
	}
	m.releasedCount = len(letters)
	for index := range m.nodes {
		count := 1 + m.random.IntN(len(letters))
		m.nodes[index] = modelNode{config: configtest.EnableFollowing(t, createReleasedNode(t, letters[:count], m.drawTime().UnixMilli()), "signed.csv", 1), known: listFirst(count)}
		assert.RequireNoError(t, migrate.ImportInstalledFiles(m.nodes[index].config))
		m.nodes[index].config.NodeIndex = index
		m.trace = append(m.trace, letters[:count])
	}
	return m
}

func listFirst(count int) commandSet {
	set := commandSet{}
	for index := range count {
		set[index] = true
	}
	return set
}

// drawTime returns a clock reading that is wrong by up to a year.
func (m *model) drawTime() time.Time {
	const yearMicroseconds = 365 * 86400 * 1_000_000
	return time.UnixMicro(1_800_000_000_000_000 + m.random.Int64N(2*yearMicroseconds) - yearMicroseconds)
}

func (m *model) approve(n *modelNode, size int) {
	approveAtStoppedNode(m.t, n.config, size, m.drawTime())
	m.recordCommand(n, size)
}

func (m *model) follow(n *modelNode, size int) {
	m.signedAt = m.signedAt.Add(time.Hour)
	// A roster waits for a person if the node has lost its baseline.
	if isApproved, _ := follow.ApproveSigned(n.config, []byte(configtest.SignRoster(m.t, size, m.signedAt)), m.signedAt, nil); isApproved {
		m.isFollowed[len(m.commands)] = true
		m.recordCommand(n, size)
	}
}

func (m *model) recordCommand(n *modelNode, size int) {
	m.isUndated[len(m.commands)] = n.isRestored
	if !n.isRestored {
		assignBases(m.t, n.config)
	}
	past := maps.Clone(n.known)
	// Every command of v0.2.0 precedes the upgrade.
	maps.Copy(past, listFirst(m.releasedCount))
	m.commands, n.known[len(m.commands)] = append(m.commands, modelCommand{size, past}), true
}

func (m *model) merge(target, source *modelNode) {
	installedtest.CopyFromSibling(m.t, target.config, source.config)
	maps.Copy(target.known, source.known)
}

// replayRounds is a start of the node.
func (m *model) replayRounds(n *modelNode) {
	n.isRestored = false
	n.appliedCount = len(m.rounds)
	if n.appliedCount == 0 {
		assignBases(m.t, n.config)
		return
	}
	size := m.rounds[n.appliedCount-1].size
	version := approval.Version{Number: uint64(n.appliedCount - 1), Digest: parseRoster(m.t, size).ComputeDigest()}
	installedtest.RecordUsage(m.t, n.config, approval.Roster, version, []byte(configtest.FormatRoster(size)))
}

func (m *model) runStep() {
	index := m.random.IntN(modelNodeCount)
	n := &m.nodes[index]
	switch choice := m.random.IntN(14); {
	case choice >= 12:
		size := 12 + m.random.IntN(modelFileCount)
		m.trace = append(m.trace, fmt.Sprint(index, " follows ", size))
		m.follow(n, size)
	case choice < 4:
		size := 12 + m.random.IntN(modelFileCount)
		m.trace = append(m.trace, fmt.Sprint(index, " approves ", size))
		m.approve(n, size)
	case choice < 7:
		source := m.random.IntN(modelNodeCount)
		m.trace = append(m.trace, fmt.Sprint(index, " copies ", source))
		m.merge(n, &m.nodes[source])
	case choice < 8:
		m.trace = append(m.trace, fmt.Sprint(index, " starts"))
		m.replayRounds(n)
	case choice < 10:
		m.replayRounds(n)
		m.trace = append(m.trace, fmt.Sprint(index, " starts"))
		if pending := m.listPending(n); len(pending) > 0 {
			size := pending[m.random.IntN(len(pending))]
			m.trace = append(m.trace, fmt.Sprint(index, " signs ", size))
			m.rounds = append(m.rounds, modelRound{size, maps.Clone(n.known)})
			n.appliedCount = n.appliedCount + 1
			m.replayRounds(n)
		}
	case choice < 11 || len(m.backups) == 0:
		saved := modelBackup{m.t.TempDir() + "/backup.tar.gz", *n}
		saved.state.known = maps.Clone(n.known)
		m.trace = append(m.trace, fmt.Sprint(index, " makes backup ", len(m.backups)))
		m.backups = append(m.backups, saved)
		assert.RequireNoError(m.t, backup.Create(n.config, saved.path))
	default:
		backupIndex := m.random.IntN(len(m.backups))
		m.trace = append(m.trace, fmt.Sprint(index, " restores backup ", backupIndex))
		restored, err := backup.Restore(m.backups[backupIndex].path, m.t.TempDir()+"/restored")
		assert.RequireNoError(m.t, err)
		*n = m.backups[backupIndex].state
		n.config = restored
		n.known = maps.Clone(n.known)
		n.isRestored = true
		restored.NodeIndex = index
	}
}

func (m *model) listPending(n *modelNode) []int {
	return slices.DeleteFunc(listRosterSizes(m.t, n.config), func(size int) bool { return n.appliedCount > 0 && size == m.rounds[n.appliedCount-1].size })
}

// isWithdrawn reports whether n knows a repetition of another file that the command has not seen, unless the command
// precedes the repeated approval.
func (m *model) isWithdrawn(n *modelNode, index int) bool {
	command := m.commands[index]
	for withdrawalIndex := range n.known {
		withdrawal := m.commands[withdrawalIndex]
		for previousIndex := range withdrawal.past {
			previous := m.commands[previousIndex]
			// The signer's dates also order a followed roster, so only the case without concurrency is checked for one.
			isOrdered := !m.isFollowed[index] && !m.isFollowed[previousIndex] || withdrawal.past[index] && command.past[previousIndex]
			if isOrdered && !m.isFollowed[withdrawalIndex] && n.known[previousIndex] && previous.size == withdrawal.size && withdrawal.size != command.size && !command.past[withdrawalIndex] && !previous.past[index] {
				return true
			}
		}
	}
	return false
}

// isRetired reports whether n has applied a round whose signer knew the command, and knew that it precedes every approval
// of the round's file.
func (m *model) isRetired(n *modelNode, index int) bool {
	return slices.ContainsFunc(m.rounds[:n.appliedCount], func(round modelRound) bool {
		for otherIndex := range round.past {
			if other := m.commands[otherIndex]; other.size == round.size && (!other.past[index] || m.isUndated[index] && !n.known[otherIndex]) {
				return false
			}
		}
		return round.past[index]
	})
}

func (m *model) checkSafety() {
	for index := range m.nodes {
		n := &m.nodes[index]
		for _, size := range m.listPending(n) {
			if !slices.ContainsFunc(slices.Collect(maps.Keys(n.known)), func(command int) bool {
				return m.commands[command].size == size && !m.isWithdrawn(n, command) && (m.isFollowed[command] || !m.isRetired(n, command))
			}) {
				m.t.Fatalf("node %d approves %d, which is withdrawn or retired, after %q", index, size, m.trace)
			}
		}
	}
}

func (m *model) mergeAll() {
	for range 2 {
		for index := range m.nodes {
			m.merge(&m.nodes[index], &m.nodes[(index+1)%modelNodeCount])
		}
	}
}

// checkConvergence requires equal logs, an end of copying, and that a further approval then counts at every node.
func (m *model) checkConvergence() {
	for index := range m.nodes {
		m.replayRounds(&m.nodes[index])
	}
	m.mergeAll()
	m.checkSafety()
	size := 12 + m.random.IntN(modelFileCount)
	m.approve(&m.nodes[0], size)
	m.mergeAll()
	// Each pass over all pairs carries a text or a confirmation at least one node further.
	for pass := range modelNodeCount + 1 {
		for _, target := range m.nodes {
			for _, source := range m.nodes {
				if installedtest.CopyFromSibling(m.t, target.config, source.config) && pass == modelNodeCount {
					m.t.Errorf("node %d still copies from node %d after %q", target.config.NodeIndex, source.config.NodeIndex, m.trace)
				}
			}
		}
	}
	var hashes []codec.Digest
	for index, n := range m.nodes {
		log := installedtest.LoadApprovals(m.t, n.config, approval.Roster).Log
		if hashes = append(hashes, codec.HashValue(log)); hashes[index] != hashes[0] {
			m.t.Errorf("nodes 0 and %d have different logs after %q", index, m.trace)
		}
		if sizes := listRosterSizes(m.t, n.config); !slices.Contains(sizes, size) {
			m.t.Errorf("node %d approves %v, expected %d, after %q", index, sizes, size, m.trace)
		}
	}
}

func TestRandomCommandsReviveNoApproval(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range modelStepCount {
				m.runStep()
				m.checkSafety()
			}
			m.checkConvergence()
		})
	}
}

func TestLostRecordOfTheLogRevivesNoApproval(t *testing.T) {
	cfg := createReleasedNode(t, "ab", 0)
	approveRoster(t, cfg, configtest.RelayCount, time.Now())
	configtest.WriteFile(t, installed.Open(cfg).GetRecordPath(approval.Roster), "corrupt")
	for range 2 {
		_, err := installed.LoadSettings(cfg)
		assert.ExpectError(t, err, "replace the node or restore a backup")
		assert.RequireNoError(t, os.RemoveAll(installed.Open(cfg).GetRecordPath(approval.Roster)))
	}
	assert.ExpectError(t, migrate.ImportInstalledFiles(cfg), "replace the node or restore a backup")
}
