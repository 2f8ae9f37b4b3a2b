// Package status presents a node's health to its operator: on the status socket, as text, and over HTTP.
package status

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

const socketTimeout = 5 * time.Second

// The kinds of problem that arise outside a role's state machine.
const (
	NotRunning    node.ProblemKind = "not_running"
	NotResponding node.ProblemKind = "not_responding"
)

// Report is everything that a node says about itself. No field depends on a relay's events.
type Report struct {
	Role      config.Role        `json:"role"`
	PublicKey identity.PublicKey `json:"public_key,omitzero"`
	Version   string             `json:"version,omitempty"`
	node.Health
	// CorruptLogCount is the number of logs from which this run has removed corrupt records.
	CorruptLogCount int64 `json:"corrupt_log_count,omitempty"`
	// The remaining fields are set on collectors only.
	NodeIndex int      `json:"node_index,omitempty"`
	History   *History `json:"history,omitempty"`
	// Measurements and Rosters are the digests of the approved files, oldest approval first.
	Measurements []string `json:"measurements,omitempty"`
	Rosters      []string `json:"rosters,omitempty"`
	// Absence is set on the tally only.
	Absence *node.Absence `json:"absence,omitempty"`
}

// MarshalJSON encodes an empty list of problems or rounds as an array, not as null.
func (r Report) MarshalJSON() ([]byte, error) {
	type fields Report
	r.Problems = append([]node.Problem{}, r.Problems...)
	r.Rounds = append([]node.RoundProgress{}, r.Rounds...)
	return json.Marshal(fields(r))
}

// History summarizes the rounds that a collector knows.
type History struct {
	RoundCounts map[string]int `json:"round_counts"`
	// LatestID names the latest round, whatever its state.
	LatestID string `json:"latest_id,omitempty"`
	// LatestClosed is the latest round that is published, aborted or unconfirmed.
	LatestClosed    *Round `json:"latest_closed,omitempty"`
	LatestPublished *Round `json:"latest_published,omitempty"`
}

// Round is a round that has closed.
type Round struct {
	ID     string    `json:"id"`
	End    time.Time `json:"end"`
	State  string    `json:"state"`
	Reason string    `json:"reason,omitempty"`
}

// GetVersion returns the version that the Go toolchain recorded in the executable.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// Send answers one connection to the status socket and closes it.
func Send(connection net.Conn, report *Report) {
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(socketTimeout))
	_ = json.NewEncoder(connection).Encode(report)
}

// Fetch asks the node for its report. If the node is stopped or does not answer, the report says so.
func Fetch(ctx context.Context, cfg *config.Config) (*Report, error) {
	connection, err := unixsocket.Dial(ctx, cfg.GetStatusSocket())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return reportAbsence(cfg.Role, "is not running", node.Problem{
			Kind: NotRunning, Description: "no process serves " + cfg.GetStatusSocket(),
			Action: fmt.Sprintf("start its service, or run: kalcount %s --config %s", cfg.Role, cfg.Path),
		}), nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w (run this command as the node's user)", err)
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(socketTimeout))
	var report Report
	if err := json.NewDecoder(connection).Decode(&report); err != nil {
		return reportAbsence(cfg.Role, "does not respond", node.Problem{
			Kind: NotResponding, Description: err.Error(),
			Action: "check whether the process is starting, paused or waiting for its disk",
		}), nil
	}
	return &report, nil
}

func reportAbsence(role config.Role, predicate string, problem node.Problem) *Report {
	consequence := "no round can be published until it is back, unless the collector has enough other nodes"
	if role == config.Relay {
		consequence = "it is not counting"
	}
	return &Report{Role: role, Health: node.Health{
		Headline: fmt.Sprintf("The %s %s, so %s.", role, predicate, consequence),
		Problems: []node.Problem{problem}, Rounds: []node.RoundProgress{},
	}}
}

// WriteText writes the report for a terminal. Its first line is the headline.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintln(&text, r.Headline)
	for _, problem := range r.Problems {
		fmt.Fprintf(&text, "\nProblem (%s): %s\n  Action: %s\n", problem.Kind, problem.Description, problem.Action)
	}
	if r.Version != "" {
		fmt.Fprintln(&text)
		r.writeDetails(&text)
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func (r *Report) writeDetails(text *strings.Builder) {
	if r.History != nil && r.History.LatestClosed != nil {
		round := r.History.LatestClosed
		// An unconfirmed round is also among the open ones.
		if !slices.ContainsFunc(r.Rounds, func(open node.RoundProgress) bool { return open.ID == round.ID }) {
			fmt.Fprintf(text, "Round %s  %-11s  %s\n", round.ID, round.State, cmp.Or(round.Reason, "latest closed round"))
		}
	}
	for _, round := range r.Rounds {
		fmt.Fprintf(text, "Round %s  %-11s  %s", round.ID, round.State, round.Detail)
		if round.ListedCount > 0 {
			fmt.Fprintf(text, " (relays: %d listed, %d required, %d enrolled", round.ListedCount, round.RequiredCount, round.EnrolledCount)
			if r.Role == config.Tally {
				fmt.Fprintf(text, ", %d reported", round.ReportedCount)
			}
			for _, role := range round.Roles {
				fmt.Fprintf(text, "; %s relays: %d required, %d enrolled, %d reported", role.Role, role.RequiredCount, role.EnrolledCount, role.ReportedCount)
			}
			fmt.Fprint(text, ")")
		}
		fmt.Fprintln(text)
	}
	for _, nodes := range r.Nodes {
		r.writeNodes(text, nodes)
	}
	if r.CorruptLogCount > 0 {
		fmt.Fprintf(text, "Corrupt logs since the start: %d. The node continues from their intact parts; check the disk.\n", r.CorruptLogCount)
	}
	if r.Role != config.Relay {
		fmt.Fprintf(text, "Approved measurements, oldest first: %.12s\nApproved rosters, oldest first: %.12s\n", r.Measurements, r.Rosters)
	}
	fmt.Fprintf(text, "Public key %s, kalcount %s\n", r.PublicKey, r.Version)
}

// writeNodes lists this collector's own nodes, and counts those of another. It omits a collector with one node.
func (r *Report) writeNodes(text *strings.Builder, nodes node.CollectorNodes) {
	count := len(nodes.Addresses)
	if count == 1 {
		return
	}
	fmt.Fprintf(text, "Nodes of %s: %d of %d answer", nodes.Name, count-len(nodes.Unreachable), count)
	if network.CountUsableNodes(count) < count {
		fmt.Fprintf(text, "; rounds use only node 0 until there are %d", network.ReplicaCount)
	}
	fmt.Fprintln(text)
	if !nodes.IsOwn {
		return
	}
	for index, address := range nodes.Addresses {
		state := "answers"
		if index == r.NodeIndex {
			state = "this node"
		} else if slices.Contains(nodes.Unreachable, address) {
			state = "does not answer"
		}
		fmt.Fprintf(text, "  Node %d at %s: %s\n", index, address, state)
	}
}
