package supervisor

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	statusInterval = 250 * time.Millisecond
	// plainStatusInterval is the time between status lines if the output is not a terminal.
	plainStatusInterval = 5 * time.Second
	clearLine           = "\r\x1b[K"
)

// progress prints events as lines, and on a terminal keeps a status line below them.
type progress struct {
	mutex      sync.Mutex
	output     io.Writer
	isTerminal bool
	startTime  time.Time
	lastLine   time.Time
}

func newProgress(output io.Writer) *progress {
	p := &progress{output: output, startTime: time.Now(), lastLine: time.Now()}
	if file, isFile := output.(*os.File); isFile {
		info, err := file.Stat()
		p.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return p
}

func (p *progress) printLine(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeText(fmt.Sprintf(format, arguments...), "\n")
}

func (p *progress) printStatus(text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isTerminal {
		p.writeText(text, "")
	} else if time.Since(p.lastLine) >= plainStatusInterval {
		p.writeText(text, "\n")
	}
}

func (p *progress) writeText(text, ending string) {
	if p.isTerminal {
		fmt.Fprint(p.output, clearLine)
	}
	p.lastLine = time.Now()
	fmt.Fprintf(p.output, "%6.1fs  %s%s", p.lastLine.Sub(p.startTime).Seconds(), strings.TrimSpace(text), ending)
}

// showStatus prints the state of the open rounds until all rounds have closed.
func (r *run) showStatus() {
	pollUntil(r.ctx, statusInterval, func() bool {
		var parts []string
		for _, round := range r.rounds {
			select {
			case <-round.closed:
			default:
				if len(parts) == 0 || truetime.Now().After(r.getPhaseTime(round.number, workload.Enrolling)) {
					parts = append(parts, fmt.Sprintf("round %d: %s", round.number, r.formatRoundStatus(round)))
				}
			}
		}
		if len(parts) > 0 {
			r.progress.printStatus(strings.Join(parts, "; "))
		}
		return len(parts) == 0
	})
}

func (r *run) formatRoundStatus(round *roundState) string {
	getRemaining := func(phase workload.Phase) time.Duration {
		return r.getPhaseTime(round.number, phase).Sub(truetime.Now())
	}
	switch {
	case getRemaining(workload.Enrolling) > 0:
		return fmt.Sprintf("enrollment opens in %.0fs", getRemaining(workload.Enrolling).Seconds())
	case getRemaining(workload.Counting) > 0:
		return fmt.Sprintf("%d enrolled, starts in %.0fs", round.enrolledCount.Load(), getRemaining(workload.Counting).Seconds())
	case getRemaining(workload.Reporting) > 0:
		return fmt.Sprintf("counting, %.0fs left", getRemaining(workload.Reporting).Seconds())
	}
	return fmt.Sprintf("closing, %d reported", round.reportedCount.Load())
}
