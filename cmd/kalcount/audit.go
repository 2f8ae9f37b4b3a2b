package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

const (
	// recordDelay exceeds the usual time from a node's result to its audit record.
	recordDelay        = 5 * time.Second
	recordPollInterval = 100 * time.Millisecond
)

const exportNotice = `Round %s, %s: %d sums over groups of relays, of which %d are omitted.
Together with the exports of all other collectors, this file opens those sums with their noise.
%s
Every further audit, of another round or statistic, reveals more about the same relays.
Earlier exports of this node: %d
%s`

func newAuditCommand() *cobra.Command {
	return newParentCommand("audit", "Name the relays that have spoiled a total", newAuditExportCommand(), newAuditCombineCommand())
}

// auditExport holds the flags of audit export.
type auditExport struct {
	round, statistic, outputPath string
	isConfirmed                  bool
}

func newAuditExportCommand() *cobra.Command {
	var flags auditExport
	command := &cobra.Command{
		Use:   "export --config FILE --round ID --statistic NAME --output FILE",
		Short: "Export this collector's share of an audit",
		Long: `Sign this collector's share of the noisy group sums of one statistic or distinct count in a published
round. Any one node serves for its collector. The file is secret: give it only to the person
who runs kalcount audit combine. Audits accumulate, so never automate them.`,
		Example: "  kalcount audit export --config config.toml --round 20270106T000000Z --statistic exit_bytes --output keeper-2.audit",
		Args:    cobra.NoArgs,
	}
	addRequiredFlag(command, &flags.round, "round", "the `ID` of the published round")
	addRequiredFlag(command, &flags.statistic, "statistic", "the `NAME` of the statistic or distinct count")
	addRequiredFlag(command, &flags.outputPath, "output", "the `FILE` to create")
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "export without asking for confirmation")
	return runWithConfig(command, config.CollectorRoles, func(cfg *config.Config, _ []string) error { return flags.writeExport(command, cfg) })
}

func (e *auditExport) writeExport(command *cobra.Command, cfg *config.Config) error {
	id, roundErr := protocol.ParseRoundID(e.round)
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	generations, generationsErr := config.LoadNetwork(cfg.Network)
	if err := errors.Join(roundErr, keyErr, generationsErr, cfg.CheckOutputPath(e.outputPath)); err != nil {
		return err
	}
	if _, err := os.Lstat(e.outputPath); err == nil {
		return fmt.Errorf("--output %s: %w", e.outputPath, fs.ErrExist)
	}
	record, err := loadAuditRecord(cfg, id)
	if err != nil {
		return err
	}
	sums, err := record.FindSums(e.statistic)
	if err != nil {
		return fmt.Errorf("round %s: %w", id, err)
	}
	logPath := filepath.Join(filepath.Dir(cfg.Path), config.AuditExportLogName)
	log, err := os.ReadFile(logPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := e.confirmExport(command, id, sums, string(log)); err != nil {
		return err
	}
	// The log comes first, so that no export is missing from it.
	return storage.CreateFileWith(e.outputPath, 0o600, func(output io.Writer) error {
		if err := appendExportLine(logPath, fmt.Sprintf("%s round %s %s\n", time.Now().UTC().Format(time.RFC3339), id, sums.Name)); err != nil {
			return err
		}
		_, err := output.Write(codec.Encode(record.SignExport(protocol.NewScope(generations, id), key, sums)))
		return err
	})
}

// appendExportLine reads the log again under the lock, because other exports may have ended during the prompt.
func appendExportLine(logPath, line string) error {
	return storage.WithDirectoryLock(filepath.Dir(logPath), func() error {
		log, err := os.ReadFile(logPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return storage.ReplaceFile(logPath, append(log, line...))
	})
}

func loadAuditRecord(cfg *config.Config, id protocol.RoundID) (*audit.Record, error) {
	path := filepath.Join(cfg.StateDirectory, audit.FormatRecordName(id))
	data, err := storage.ReadRecordFile(path)
	for errors.Is(err, fs.ErrNotExist) && isRoundChanging(cfg, id) {
		time.Sleep(recordPollInterval)
		data, err = storage.ReadRecordFile(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("this node has no audit record of round %s. It stores one a few seconds after a result if kalcount plan lists an audit, "+
			"and keeps it for audit_retained_rounds (%d). If it restarted at that time, try another of the collector's nodes, or the next round",
			id, cfg.GetAuditRetainedRounds())
	}
	record := new(audit.Record)
	if err == nil {
		err = codec.Decode(data, record)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return record, nil
}

// isRoundChanging reports whether the node has stored evidence of the round within recordDelay, so that a record may follow.
func isRoundChanging(cfg *config.Config, id protocol.RoundID) bool {
	info, err := os.Stat(filepath.Join(cfg.StateDirectory, ledger.RecordDirectory, id.String()))
	return err == nil && time.Since(info.ModTime()).Abs() < recordDelay
}

func (e *auditExport) confirmExport(command *cobra.Command, id protocol.RoundID, sums *audit.GroupSums, log string) error {
	omitted := slices.DeleteFunc(slices.Clone(sums.Groups), func(words []uint64) bool { return len(words) > 0 })
	_, err := fmt.Fprintf(command.OutOrStdout(), exportNotice, id, sums.Name, len(sums.Groups), len(omitted), sums.PrivacyLoss, strings.Count(log, "\n"), log)
	if err != nil || e.isConfirmed {
		return err
	}
	command.PrintErr("Export? [y/N] ")
	answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // A missing answer is a refusal.
	if !slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer))) {
		return errors.New("nothing is exported: answer yes, or pass --yes")
	}
	return nil
}
