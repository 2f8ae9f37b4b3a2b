package main

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestWholeLogLineWithABraceInABurstIsNotTorn(t *testing.T) {
	var filter terminalFilter
	filter.recordRead(minTornWriteBytes, maxPipeBytes, false)
	var violation error
	if filter.hasTornLine([]byte("INFO reloaded the options {Port:9001 Exit:true}\n")) {
		violation = errors.New("a whole log line is classified as torn")
	}
	knownissue.ExpectFailure(t, "log-line-excludes-busy-relay", violation, "classified as torn")
}
