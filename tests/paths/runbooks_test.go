package paths_test

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

// replaceDisk kills n, deletes its directory, and starts it from its backup.
func (d *deployment) replaceDisk(n *node, archiveName string) {
	d.t.Helper()
	d.destroyNode(n)
	expectText(d.t, d.run("restore", "--dir", n.Directory, archiveName), "kalcount "+n.Role+" --config")
	d.startNodes(n)
}

// listSecrets returns the secrets in a file of the round key directory. The second record of a round's key file holds the key,
// or the pieces of a share, of which the absent one is zero. Other files end in their secret.
func listSecrets(path string, content []byte) [][]byte {
	const secretSize, headerSize, lengthOffset = 32, 9, 4
	isZero := func(data []byte) bool { return len(bytes.Trim(data, "\x00")) == 0 }
	// A file may be erased meanwhile.
	if len(content) <= secretSize || isZero(content) {
		return nil
	}
	if filepath.Ext(path) != ".key" {
		return [][]byte{content[len(content)-secretSize:]}
	}
	getRecordSize := func(record []byte) int { return headerSize + int(binary.LittleEndian.Uint32(record[lengthOffset:])) }
	record := content[getRecordSize(content):]
	return slices.DeleteFunc(slices.Collect(slices.Chunk(record[headerSize:getRecordSize(record)], secretSize)), isZero)
}

// expectNoRoundKey checks that the archive holds none of the keeper's present round keys.
func (d *deployment) expectNoRoundKey(keeper *node, archiveName string) {
	d.t.Helper()
	content := runTool(d.t, d.directory, "tar", "--extract", "--to-stdout", "--file", archiveName)
	if names := runTool(d.t, d.directory, "tar", "--list", "--file", archiveName); strings.Contains(names, "round-keys") {
		d.t.Errorf("the archive lists:\n%s", names)
	}
	paths, err := filepath.Glob(filepath.Join(keeper.GetRoundKeyDirectory(), "*"))
	assert.RequireNoError(d.t, err)
	keyCount := 0
	for _, path := range paths {
		key, _ := os.ReadFile(path)
		for _, secret := range listSecrets(path, key) {
			keyCount++
			if strings.Contains(content, string(secret)) {
				d.t.Errorf("the archive holds the secret of %s", path)
			}
		}
	}
	if keyCount == 0 {
		d.t.Errorf("%s holds no round key to compare", keeper.Name)
	}
}

func TestKeeperWithADeadDiskIsRestoredAndTheLostRoundIsAMissingRow(t *testing.T) {
	requireTools(t, "tar")
	d := startSmallDeployment(t)
	first, keeper := d.waitForFirstRound(), d.keepers[1]
	d.checkRound(keeper, first, d.relays)
	d.runAt(keeper, "backup", "--output", "keeper.tar.gz")
	d.expectNoRoundKey(keeper, "keeper.tar.gz")

	// Every earlier round is published before the failure, and the next has time to get a new key.
	lost := findNextStart(time.Now())
	d.checkRounds(d.tally, first, lost.Add(-roundDuration))
	d.replaceDisk(keeper, "keeper.tar.gz")
	next := findNextStart(time.Now().Add(enrollWindow))
	d.checkRound(keeper, next, d.relays)
	d.checkRound(keeper, first, d.relays)
	expectText(t, d.waitForOutcome(keeper, lost).Reason, keeper.Name)

	output := d.run("results", "--url", keeper.URL, "--network", "network.toml", "--statistic", "exit_bytes", "--format", "csv",
		"--from", api.FormatRoundID(first), "--to", api.FormatRoundID(next))
	rows, err := csv.NewReader(strings.NewReader(output)).ReadAll()
	assert.RequireNoError(t, err)
	if expected := int(next.Sub(first)/roundDuration) + 2; len(rows) != expected {
		t.Fatalf("the series has %d lines, expected %d:\n%s", len(rows), expected, output)
	}
	getCell := func(start time.Time, column string) string {
		return rows[1+start.Sub(first)/roundDuration][slices.Index(rows[0], column)]
	}
	if getCell(first, "kind") != "counter" || getCell(next, "coverage") != "1" || getCell(lost, "kind") != "missing" || getCell(lost, "value") != "" {
		t.Errorf("expected totals around a missing row for round %s:\n%s", api.FormatRoundID(lost), output)
	}
	expectText(t, getCell(lost, "reason"), keeper.Name)
	expectText(t, d.fetchPage(d.tally, "/"), "round key lost by "+keeper.Name)
}

func TestTallyIsReplacedFromAnOldBackupWithNoLostRound(t *testing.T) {
	d := startSmallDeployment(t)
	d.runAt(d.tally, "backup", "--output", "tally.tar.gz")
	first := d.waitForFirstRound()
	d.checkRound(d.tally, first, d.relays)
	d.replaceDisk(d.tally, "tally.tar.gz")
	d.checkRounds(d.tally, first, findNextStart(time.Now()))
}

func TestRelayIsRestoredFromItsBackup(t *testing.T) {
	d := startSmallDeployment(t)
	relay := d.relays[0]
	d.waitForStatus(relay, true, "will count")
	d.runAt(relay, "backup", "--output", "relay.tar.gz")
	d.replaceDisk(relay, "relay.tar.gz")
	d.checkRound(d.tally, d.waitForFirstRound(), d.relays)
}

func TestUpgradeOfEveryNodeDuringARoundLosesNoEvent(t *testing.T) {
	d := newDeployment(t)
	release := d.binary
	// install unlinks the old file, as a package manager does.
	d.binary = filepath.Join(d.directory, "kalcount")
	runTool(t, "", "install", release, d.binary)
	d.createSmallNetwork()
	d.startNetwork()
	first := d.waitForFirstRound()
	time.Sleep(time.Until(first.Add(2 * time.Second)))

	runTool(t, "", "install", release, d.binary)
	for _, n := range d.listNodes() {
		d.stopNodes(n)
		d.startNodes(n)
		d.waitForStatus(n, true, "")
	}
	d.checkRounds(d.tally, first, findNextStart(time.Now()))
}
