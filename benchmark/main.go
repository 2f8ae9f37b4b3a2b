// Command benchmark measures kalcount against its targets, its peers and its roofline, and prints Markdown tables.
// It fails if any measured operation gives a wrong answer. It needs Linux. README.md describes the method.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// benchmark holds the options and the measurements of one run.
type benchmark struct {
	scale         float64
	roundDuration time.Duration
	// directory is temporary, and holds the binaries and the files of every network.
	directory string
	// plan is the full-size workload after scaling.
	plan *workload.Plan

	// The fields of a part that has not run are nil.
	network       *networkFigures
	relay         *relayFigures
	idle          *idleFigures
	events        *eventFigures
	prio3         []prio3Figures
	primitives    *primitiveFigures
	interfaceRows [][]string
	producerRows  [][]string
	// idleFollowerFraction is of one core.
	idleFollowerFraction float64
}

type part struct {
	name    string
	measure func(*benchmark, context.Context) error
}

// parts is in the order of execution. The last one writes gigabytes, which would slow the fsyncs of a later one.
var parts = []part{
	{"primitives", (*benchmark).measurePrimitives},
	{"prio3", (*benchmark).measurePrio3},
	{"events", (*benchmark).measureEvents},
	{"producers", (*benchmark).measureProducers},
	{"relay", (*benchmark).measureRelay},
	{"idle", (*benchmark).measureIdle},
	{"network", (*benchmark).measureNetwork},
	{"rosters", (*benchmark).measureRosters},
	{"interfaces", (*benchmark).measureInterfaces},
}

func main() {
	log.SetFlags(log.Ltime)
	var names []string
	for _, known := range parts {
		names = append(names, known.name)
	}
	b := new(benchmark)
	selection := flag.String("parts", strings.Join(names, ","), "comma-separated parts to run")
	isBrief := flag.Bool("brief", false, "print only the last table")
	flag.Float64Var(&b.scale, "scale", 1, "factor, at most 1, on the numbers of relays, events and stored rounds, and on sampling times")
	flag.DurationVar(&b.roundDuration, "round-duration", 20*time.Second, "duration of a round, at least 8s")
	flag.Parse()
	selected := strings.Split(*selection, ",")
	for _, name := range selected {
		if !slices.Contains(names, name) {
			log.Fatalf("--parts has %q, expected some of %s", name, strings.Join(names, ","))
		}
	}
	if isValid := b.scale > 0 && b.scale <= 1 && b.roundDuration >= 8*time.Second && flag.NArg() == 0; !isValid {
		log.Fatal("expected 0 < --scale <= 1, --round-duration >= 8s and no positional argument")
	}
	err := b.runParts(selected)
	fmt.Print(b.formatReport(*isBrief))
	if err != nil {
		log.Fatal(err)
	}
}

// runParts stops at a failure. It then keeps the figures of the earlier parts, and the directory with the logs.
func (b *benchmark) runParts(selected []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	b.directory, err = os.MkdirTemp("", "kalcount-")
	if err != nil {
		return err
	}
	b.plan, err = b.loadScaledWorkload()
	if err != nil {
		return errors.Join(err, os.RemoveAll(b.directory))
	}
	log.Print("building the binaries")
	if _, err := newCommand(ctx, "go", "build", "-trimpath", "-o", b.directory, "./cmd/kalcount", "./cmd/kalcount-testnet").readOutput(); err != nil {
		return errors.Join(err, os.RemoveAll(b.directory))
	}
	for _, next := range parts {
		if slices.Contains(selected, next.name) {
			log.Print("measuring ", next.name)
			completed := *b
			if err := cmp.Or(next.measure(b, ctx), ctx.Err()); err != nil {
				*b = completed
				return fmt.Errorf("%s: %w\nfiles and logs are kept in %s", next.name, err, b.directory)
			}
		}
	}
	return os.RemoveAll(b.directory)
}

func (b *benchmark) getPath(name string) string { return filepath.Join(b.directory, name) }

// scaleCount returns fullCount times the scale, and at least minCount.
func (b *benchmark) scaleCount(fullCount, minCount int) int {
	return max(int(math.Round(float64(fullCount)*b.scale)), minCount)
}
