package main

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestLineThatLooksTornHasOneEffectAtAnyBacklog(t *testing.T) {
	line := []byte(`INFO got {"type":"a"}` + "\n")
	var idle, busy terminalFilter
	idle.recordRead(len(line), maxPipeBytes, false)
	busy.recordRead(minTornWriteBytes, maxPipeBytes, false)
	var violation error
	if idle.hasTornLine(line) != busy.hasTornLine(line) {
		violation = errors.New("the loss depends on the backlog")
	}
	knownissue.ExpectFailure(t, "log-line-excludes-busy-relay", violation, "depends on the backlog")
}
