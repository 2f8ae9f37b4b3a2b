package main

import (
	"math"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/testnet/oracle"
)

func TestCheckSummaryRequiresExactRounds(t *testing.T) {
	for name, change := range map[string]func(*oracle.Summary){
		"valid":        nil,
		"inexact":      func(s *oracle.Summary) { s.Rounds[0].Exact = new(false) },
		"no result":    func(s *oracle.Summary) { s.Rounds[0].Exact = nil },
		"no round":     func(s *oracle.Summary) { s.Rounds = nil },
		"violation":    func(s *oracle.Summary) { s.Violations = []string{"a keeper exited"} },
		"no resources": func(s *oracle.Summary) { delete(s.Resources, "keeper") },
	} {
		summary := &oracle.Summary{
			Rounds:    []oracle.RoundSummary{{Exact: new(true), EnrollSeconds: new(1.0), ReportSeconds: new(1.0), TurnaroundSeconds: new(2.0)}},
			Resources: map[string]*oracle.Resources{"tally": {}, "keeper": {}, "relay": {}},
		}
		if change != nil {
			change(summary)
		}
		if err := checkSummary(summary); (err == nil) != (change == nil) {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func TestCheckSeriesDetectsWrongRows(t *testing.T) {
	const series = "header\nr1,s,exit_circuits,,4,1\nr1,s,exit_bytes,,9,1\nr2,s,exit_circuits,,5,1\nr2,s,exit_bytes,,9,1\n"
	for text, isValid := range map[string]bool{
		series:                                   true,
		strings.Replace(series, ",5,", ",6,", 1): false,
		strings.TrimSuffix(series, "r2,s,exit_bytes,,9,1\n"): false,
		"": false,
	} {
		if err := checkSeries(strings.NewReader(text), 4, 2, 2); (err == nil) != isValid {
			t.Errorf("error is %v for:\n%s", err, text)
		}
	}
}

func TestComputeTurnaroundCountsOperations(t *testing.T) {
	size := roundSize{relayCount: 64, keeperCount: 6, vectorBytes: 80_000, coreCount: 32, sentFraction: 0.5}
	// Both are in vectors: a relay's six encapsulations, and what one keeper receives and sends after the deadline.
	const partsPerRelay, finalizeVectorCount = 6 * 1136 / 80_000.0, 9
	for _, test := range []struct {
		costs    costs
		expected float64
	}{
		{costs{encapsulate: 1}, 2 * 6},
		{costs{decapsulate: 1}, 2 * 6},
		{costs{drawNoise: 1}, 2 * 0.5},
		{costs{addVector: 1}, 2 * 0.5 * (6 + 1)},
		{costs{hash: 1}, 2*(3*partsPerRelay+2*0.5) + 2*finalizeVectorCount},
		{costs{encrypt: 1}, 2*(4*partsPerRelay+2*0.5) + 2*finalizeVectorCount},
		{costs{copyLoopback: 2}, 2*(4*partsPerRelay+2*0.5) + 2*finalizeVectorCount},
		{costs{expandMask: 1}, 2 * 0.5 * 6},
		{costs{addMask: 1}, 2 * 0.5 * 6},
		{costs{verify: 1}, 2*(1+1) + 3*6},
		{costs{verifyBatch: signatureBatchLength}, 2 * 6},
		{costs{writeDurably: 1, sign: 0.5}, 2*0.5 + 2*0.5 + finalizeWriteCount},
	} {
		figures := primitiveFigures{oneCore: test.costs, allCores: test.costs}
		if actual := figures.computeTurnaround(size).getTotal(); math.Abs(actual-test.expected) > 1e-9 {
			t.Errorf("turnaround is %g for %+v, expected %g", actual, test.costs, test.expected)
		}
	}
}
