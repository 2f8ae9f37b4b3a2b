package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
	"github.com/kalvane/kalcount/internal/textfile"
)

// EndorseSuccessor signs the successor in the file at path, and adds the signature to that file.
func EndorseSuccessor(ctx context.Context, output io.Writer, cfg *config.Config, path string) error {
	text, err := textfile.Read(path, textfile.MaxTOMLBytes)
	if err != nil {
		return err
	}
	proposed, err := config.ParseNetwork(path, text)
	if err != nil {
		return err
	}
	if err := storage.CheckReplaceable(storage.File{Path: path, Data: text}); err != nil {
		return err
	}
	return runCommand(ctx, output, cfg, func(n *control.Node) error {
		if err := checkLeadTime(cfg, proposed.GetLatest(), n.Now()); err != nil {
			return err
		}
		return n.Endorse(proposed, func(generations network.Generations) error {
			if err := installed.WriteNetwork(path, generations); err != nil {
				return fmt.Errorf("the endorsement is stored, but is not in the file, so repeat the command: %w", err)
			}
			printSuccessor(output, generations)
			fmt.Fprintf(output, "Added the endorsement to %s. %s\n", path, formatNextStep(generations))
			return nil
		})
	})
}

// formatNextStep says what the operators do after an endorsement.
func formatNextStep(generations network.Generations) string {
	if len(generations.ListMissingEndorsers()) > 0 {
		return "Pass that file to the next keeper, and last to the tally."
	}
	return "The present collectors install the successor by themselves. Give that file to each new collector, for kalcount network install."
}

// checkLeadTime refuses a start that would prevent other changes for longer than a proposal can.
func checkLeadTime(cfg *config.Config, successor *network.Generation, now time.Time) error {
	roundSeconds, err := findLongestRoundSeconds(cfg)
	if errors.Is(err, fs.ErrNotExist) {
		// An incoming collector approves its first measurement later.
		return nil
	}
	if err == nil && successor.Start-now.Unix() > (maxRoundsAhead+1)*roundSeconds {
		return fmt.Errorf("the successor starts at %s, more than %d rounds ahead: check the clocks, and propose the change again",
			successor.FormatStart(), maxRoundsAhead)
	}
	return err
}

// findLongestRoundSeconds returns the longest round duration among the approved measurements, any of which may be in use.
func findLongestRoundSeconds(cfg *config.Config) (seconds int64, _ error) {
	settings, err := installed.LoadSettings(cfg)
	if err != nil {
		return 0, err
	}
	for _, approved := range settings.Measurements {
		seconds = max(seconds, int64(approved.Content.Schedule.RoundDuration/time.Second))
	}
	if seconds == 0 {
		return 0, fmt.Errorf("the approved measurement: %w (kalcount approve creates it)", fs.ErrNotExist)
	}
	return seconds, nil
}

// InstallNetwork makes the file at path the node's network file.
func InstallNetwork(ctx context.Context, output io.Writer, cfg *config.Config, path string) error {
	generations, err := config.LoadNetwork(path)
	if err != nil {
		return err
	}
	if cfg.Role == config.Relay {
		err = installed.Open(cfg).WithLock(func() error { return installAtRelay(cfg, generations) })
	} else {
		err = runCommand(ctx, output, cfg, func(n *control.Node) error { return installAtCollector(n, cfg, generations) })
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	PrintGenerations(output, generations)
	fmt.Fprintf(output, "Installed as %s; no restart is needed.\n", cfg.Network)
	return nil
}

func installAtCollector(n *control.Node, cfg *config.Config, generations network.Generations) error {
	err := installed.CheckGenerations(cfg, generations, n.Key.Public())
	if latest := generations.GetLatest(); err == nil && len(generations) > 1 && latest.Start > n.Now().Unix() {
		err = checkLeadTime(cfg, latest, n.Now())
	}
	if err != nil {
		return err
	}
	return n.Install(generations)
}

// installAtRelay refuses to drop a generation that has had a result. The collectors can drop one that has only descriptors.
func installAtRelay(cfg *config.Config, generations network.Generations) error {
	directory := installed.Open(cfg)
	files, err := directory.LoadNetwork()
	if err != nil {
		return err
	}
	learned, err := directory.ReadLearnedNetwork()
	if err != nil {
		return err
	}
	if known := files.Generations; known != nil && learned.PublishedRound != 0 {
		for _, successor := range learned.Successors {
			if extended, err := known.Append(successor); err == nil {
				known = extended
			}
		}
		// The relay appends the committed successors to a shorter file again.
		progress := succession.Progress{Certificate: int64(learned.PublishedRound)}
		if err := succession.CheckCertificates(known, succession.AppendCommitted(generations, known), progress); err != nil {
			return fmt.Errorf("%w: ask the collectors for a file that continues that generation", err)
		}
	}
	if files.Generations != nil {
		if err := succession.CheckReplacement(files.Generations, generations); err != nil {
			return err
		}
	}
	return directory.SaveGenerations(generations)
}
