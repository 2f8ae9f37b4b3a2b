package relay

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/coverage"
)

// SourcesName is the state file with the declared sources. Deleting it makes a running relay reload the declaration, after
// the next GetHealth or within declarationPollInterval, and its return confirms that.
const SourcesName = "sources"

const declarationPollInterval = 10 * time.Second

var changedDeclarationProblem = coverage.NewProblem("keep the relay and its sources running",
	"the declared sources have changed since its start")

// Declaration lists the daemons that feed a relay.
type Declaration struct {
	// Sources has the NAME@KEY of each. It is empty for a relay that counts only batches.
	Sources []string
	// EventTypes lists the types that the sources and batches report. Nil claims the standard ones and every measured type.
	EventTypes []string
	// LearnedCount is the most daemons that a release up to v0.3.0 has seen at once, until the operator resets it.
	LearnedCount int
}

type declarationState struct {
	Declaration
	// isSaved tells a file SourcesName that the operator has deleted from one that could not be written.
	isSaved bool
	// isBusy is set while the file is being read or written.
	isBusy bool
	// hasReloadFailed is set while a reload waits for a readable configuration.
	hasReloadFailed bool
	// pollAt is the uptime of the next poll.
	pollAt time.Duration
}

// loadDeclaration precedes the restoration of the rounds. It reports whether the previous run had other sources.
func (r *Relay) loadDeclaration() (isChanged bool) {
	var stored []string
	isStored := r.env.LoadOrExit(SourcesName, &stored)
	r.setDeclaration(r.options.Declaration)
	r.declaration.isSaved = isStored && slices.Equal(stored, r.declaration.Sources)
	return isStored && !r.declaration.isSaved
}

func (r *Relay) setDeclaration(declaration Declaration) {
	declaration.Sources = slices.Sorted(slices.Values(declaration.Sources))
	r.declaration = declarationState{Declaration: declaration}
}

// applyDeclaration makes the rounds without a report need the declared sources. A change costs those that have started.
func (r *Relay) applyDeclaration(isChanged bool) {
	sources := r.declaration.Sources
	r.tracker.DeclareSources(sources)
	for _, round := range r.rounds {
		hasSameSources := slices.Equal(slices.Sorted(maps.Keys(round.Coverage.Sources)), sources)
		switch {
		case !round.Phase.isCounting() || hasSameSources && !isChanged:
		case round.hasStarted(r.clock.now):
			round.Coverage.Fail(changedDeclarationProblem)
		default:
			round.Coverage.Sources = coverage.NewRound(sources).Sources
		}
	}
	r.saveDeclaration()
}

func (r *Relay) saveDeclaration() {
	d := &r.declaration
	if d.isSaved || d.isBusy {
		return
	}
	d.isBusy = true
	data := codec.Encode(d.Sources)
	var err error
	r.runFileOperation(func() { err = r.env.Store.Write(SourcesName, data) }, func() {
		d.isBusy = false
		d.isSaved = r.recordStorageOutcome(err)
	})
}

func (r *Relay) pollDeclaration() {
	if uptime := r.env.GetUptime(); uptime >= r.declaration.pollAt {
		r.declaration.pollAt = uptime + declarationPollInterval
		r.reloadDeclaration()
	}
}

// reloadDeclaration notices the deletion of the file SourcesName.
func (r *Relay) reloadDeclaration() {
	if r.isStopped || !r.declaration.isSaved || r.declaration.isBusy || r.options.ReloadDeclaration == nil {
		return
	}
	r.declaration.isBusy = true
	var declaration Declaration
	var isDeleted bool
	var err error
	r.runFileOperation(func() {
		_, readError := r.env.Store.Read(SourcesName)
		if isDeleted = errors.Is(readError, fs.ErrNotExist); isDeleted {
			declaration, err = r.options.ReloadDeclaration()
		}
	}, func() {
		r.declaration.isBusy = false
		if isDeleted && !r.isStopped {
			r.observeClock()
			r.applyReload(declaration, err)
		}
	})
}

func (r *Relay) applyReload(declaration Declaration, err error) {
	if err != nil {
		if !r.declaration.hasReloadFailed {
			r.env.Logger.Error("cannot reload the declared sources", "error", err)
		}
		r.declaration.hasReloadFailed = true
		return
	}
	previous := r.declaration.Sources
	r.setDeclaration(declaration)
	r.applyDeclaration(!slices.Equal(previous, r.declaration.Sources))
	r.env.Logger.Info("reloaded the declared sources", "sources", r.declaration.Sources)
}

// findProblem returns nil unless an earlier release has known more daemons than are declared.
func (d *Declaration) findProblem() *coverage.Problem {
	if d.LearnedCount <= len(d.Sources) {
		return nil
	}
	return coverage.NewProblem(coverage.DeclarationAction,
		"an earlier release has seen %d daemons at once, and config.toml declares %d", d.LearnedCount, len(d.Sources))
}

func (r *Relay) isBatchOnly() bool { return len(r.declaration.Sources) == 0 }
