package backup

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
)

func encodeRecord(payload string) string { return string(storage.AppendRecord(nil, []byte(payload))) }

// writePublishedRound writes the record, the result and the summary of roundName.
func writePublishedRound(t *testing.T, cfg *config.Config) {
	id, err := protocol.ParseRoundID(roundName)
	assert.RequireNoError(t, err)
	record := codec.Encode(map[string]any{"times": protocol.Times{ID: id}, "summary": codec.Digest{1}})
	for directory, payload := range map[string]string{"rounds": string(record), "results": "published result", "summaries": "summary"} {
		configtest.WriteFile(t, filepath.Join(cfg.StateDirectory, directory, roundName), encodeRecord(payload))
	}
}

func backUpAndRestore(t *testing.T, cfg *config.Config) *config.Config {
	t.Helper()
	path, _ := createArchive(t, cfg)
	restored, err := Restore(path, filepath.Join(t.TempDir(), "restored"))
	assert.RequireNoError(t, err)
	return restored
}

func TestBackupHoldsEveryResultOrFails(t *testing.T) {
	cfg := configtest.NewNode(t, config.Tally, 0)
	volume := t.TempDir()
	create := func() error { return Create(cfg, t.TempDir()+"/backup.tar.gz") }
	installedtest.RecordUsage(t, cfg, approval.Measurement, approval.Version{Digest: measurement.NewDefault().ComputeDigest()}, nil)
	assert.ExpectError(t, create(), "holds none")

	id, err := protocol.ParseRoundID(roundName)
	assert.RequireNoError(t, err)
	record := codec.Encode(map[string]any{"times": protocol.Times{ID: id}, "summary": codec.Digest{1}})
	configtest.WriteFile(t, cfg.StateDirectory+"/rounds/"+roundName, encodeRecord(string(record)))
	assert.RequireNoError(t, os.Symlink(volume, cfg.StateDirectory+"/results"))
	assert.ExpectError(t, create(), "results/"+roundName+" is missing")
	configtest.WriteFile(t, volume+"/"+roundName, encodeRecord("published result")+"x")
	assert.ExpectError(t, create(), "results/"+roundName+" is corrupt")
	configtest.WriteFile(t, volume+"/"+roundName, encodeRecord("published result"))
	assert.ExpectError(t, create(), "summaries/"+roundName+" is missing")
	configtest.WriteFile(t, cfg.StateDirectory+"/summaries/"+roundName, encodeRecord("summary"))
	assert.ExpectText(t, configtest.ReadFile(t, backUpAndRestore(t, cfg).StateDirectory+"/results/"+roundName), "published result")

	assert.RequireNoError(t, os.RemoveAll(volume))
	assert.ExpectError(t, create(), "target is missing")
}

func TestRestoreKeepsTheVolumeOfTheRoundKeys(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	volume := t.TempDir()
	assert.RequireNoError(t, os.Symlink(volume, cfg.RoundKeyDirectory))
	if actual := backUpAndRestore(t, cfg).RoundKeyDirectory; !config.IsInside(actual, volume) {
		t.Errorf("round_key_directory is %s, expected the link's target %s", actual, volume)
	}
	directory := t.TempDir()
	copied, err := CopyInstalledFiles(cfg, directory)
	assert.RequireNoError(t, err)
	assert.ExpectText(t, copied.RoundKeyDirectory, directory)

	cfg.RoundKeyDirectory = filepath.Join(filepath.Dir(cfg.Path), "key-volume")
	assert.ExpectText(t, backUpAndRestore(t, cfg).RoundKeyDirectory, "restored/key-volume")
}

func TestCopiesKeepEveryVersion(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	configtest.WriteFile(t, cfg.ApprovedDirectory+"/.revision-roster.csv", "1700000000000\n")
	assert.RequireNoError(t, migrate.ImportInstalledFiles(cfg))
	record := succession.Record{Decision: succession.Decision{}.Advance(0), Committed: configtest.NewGenerations()}
	assert.RequireNoError(t, installed.Open(cfg).SaveNetworkRecord(record))
	listVersions := func(cfg *config.Config) []int64 {
		files, revisionErr := installed.Open(cfg).LoadNetwork()
		approvals, err := installed.Open(cfg).LoadApprovals(approval.Roster)
		assert.RequireNoError(t, errors.Join(revisionErr, err))
		return []int64{files.Decision.Version[0], approvals.Log.FindLatest().Time}
	}
	copied, err := CopyInstalledFiles(cfg, t.TempDir())
	assert.RequireNoError(t, err)
	for _, other := range []*config.Config{copied, backUpAndRestore(t, cfg)} {
		if actual, expected := listVersions(other), listVersions(cfg); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s has the versions %v, expected %v", other.Path, actual, expected)
		}
	}
}

func TestRestoreKeepsAMeasurementThatNeedsACorrection(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	path := t.TempDir() + "/backup.tar.gz"
	configtest.WriteFile(t, cfg.Measurement, "[schedule]\nkey_of_an_earlier_release = 1\n")
	file, err := os.Create(path)
	assert.RequireNoError(t, err)
	compressor := gzip.NewWriter(file)
	writer := archiveWriter{tar.NewWriter(compressor)}
	_, err = writer.addNode(cfg)
	assert.RequireNoError(t, errors.Join(err, writer.Close(), compressor.Close(), file.Close()))
	restored, err := Restore(path, t.TempDir()+"/restored")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, configtest.ReadFile(t, restored.Measurement), "key_of_an_earlier_release")
}

func TestRelayBackupHoldsTheLearnedNetwork(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	assert.RequireNoError(t, errors.Join(installed.Open(cfg).WriteLearnedNetwork(protocol.NetworkUpdate{Successors: configtest.NewGenerations()}), storage.ReplaceFile(migrate.ListSourceCountPaths(cfg)[0], []byte("2\n"))))
	restored := backUpAndRestore(t, cfg)
	update, updateErr := installed.Open(restored).ReadLearnedNetwork()
	sourceCount, err := migrate.ReadSourceCount(restored)
	if err := errors.Join(updateErr, err); err != nil || len(update.Successors) != 1 || sourceCount != 2 {
		t.Errorf("restored %d successors and %d sources (error %v), expected 1 and 2", len(update.Successors), sourceCount, err)
	}
}

func TestFileInUseThatABackupLacksRetiresOnlyTheBackupsApprovals(t *testing.T) {
	checkRetirementAfterRestore(t, configtest.NewNode(t, config.Keeper, 1))

	withRounds := configtest.NewNode(t, config.Keeper, 1)
	first, err := approval.Roster.Parse("roster.csv", []byte(configtest.FormatRoster(configtest.RelayCount)))
	assert.RequireNoError(t, err)
	installedtest.RecordUsage(t, withRounds, approval.Roster, approval.Version{Digest: first.ComputeDigest()}, nil)
	checkRetirementAfterRestore(t, withRounds)
}

// checkRetirementAfterRestore approves one roster before a backup and one after its restore, and then uses a third.
func checkRetirementAfterRestore(t *testing.T, cfg *config.Config) {
	installedtest.Approve(t, cfg, approval.Roster, configtest.FormatRoster(13), time.Now())
	restored := backUpAndRestore(t, cfg)
	inUse, err := approval.Roster.Parse("roster.csv", []byte(configtest.FormatRoster(14)))
	assert.RequireNoError(t, err)
	version := approval.Version{Number: 1, Digest: inUse.ComputeDigest()}
	installedtest.ApproveOnBase(t, restored, configtest.FormatRoster(15), version)
	installedtest.RecordUsage(t, restored, approval.Roster, version, []byte(configtest.FormatRoster(14)))
	settings, err := installed.LoadSettings(restored)
	assert.RequireNoError(t, err)
	var sizes []int
	for _, approved := range settings.Rosters {
		sizes = append(sizes, len(approved.Content.Relays))
	}
	if !reflect.DeepEqual(sizes, []int{14, 15}) {
		t.Errorf("the approved rosters have %v relays, expected 14 and 15", sizes)
	}
}
