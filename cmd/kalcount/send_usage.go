package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/runfile"
)

// sendArguments is what is known of a command that cannot start.
type sendArguments struct {
	socketPath                string
	paths                     []string
	isFollowing, isContinuous bool
	// hasInvalidFlag is set if paths is only an estimate.
	hasInvalidFlag bool
}

// recordInvalidCommandLine records a command whose arguments do not parse.
func recordInvalidCommandLine(command *cobra.Command, parsedSocketPath string) {
	arguments := parseInvalidArguments(os.Args[1:])
	arguments.socketPath = cmp.Or(arguments.socketPath, parsedSocketPath)
	recordUnsentInputs(command, arguments)
}

// parseInvalidArguments reads a command line, with its subcommand, that cobra has refused. The word after an unknown flag is that
// flag's value, unless there is no other path.
func parseInvalidArguments(words []string) sendArguments {
	arguments := sendArguments{hasInvalidFlag: true}
	var unknownValues []string
	pendingFlag, hasSubcommand := "", false
	for _, word := range words {
		previousFlag := pendingFlag
		pendingFlag = ""
		name, value, hasValue := strings.Cut(word, "=")
		switch name = strings.Replace(name, "--", "-", 1); {
		case name == "-follow":
			isEnabled, err := strconv.ParseBool(value)
			arguments.isFollowing = isEnabled || err != nil
		case name == "-socket" && hasValue:
			arguments.socketPath = value
		case strings.HasPrefix(word, "-"):
			if !hasValue {
				pendingFlag = name
			}
		case previousFlag == "-socket":
			arguments.socketPath = word
		case previousFlag == "-timeout" || previousFlag == "-max-lag":
		case !hasSubcommand:
			hasSubcommand = true
		case previousFlag != "":
			unknownValues = append(unknownValues, word)
		default:
			arguments.paths = append(arguments.paths, word)
		}
	}
	if len(arguments.paths) == 0 {
		arguments.paths = unknownValues
	}
	return arguments
}

// recordUnsentInputs records each input of a command that cannot start: a log as one that cannot be opened, and any other as a batch.
// On a terminal that is a typing error, which its user sees.
func recordUnsentInputs(command *cobra.Command, arguments sendArguments) {
	socketPath := arguments.socketPath
	if socketPath == "" || isTerminal(command.ErrOrStderr()) {
		return
	}
	if len(arguments.paths) == 0 || (arguments.hasInvalidFlag && !arguments.isFollowing) {
		arguments.paths = []string{"-"}
	}
	for _, path := range arguments.paths {
		input := &eventSender{inputName: path}
		if path == "-" {
			input.stdin = command.InOrStdin()
		}
		switch {
		case path == "-" && (arguments.hasInvalidFlag || arguments.isFollowing || arguments.isContinuous):
			saveUnsentBatch(socketPath, rand.Text(), false) // The input is unknown, so no repetition removes the record.
		case arguments.isFollowing:
			record := newLogRecord(input, runfile.FindDirectory(socketPath))
			err := record.recordFailedStart(errors.New("this command does not follow the log"))
			record.slot.unlockSlot()
			fmt.Fprintf(command.ErrOrStderr(), "%s: %v\n", path, err)
		case input.inspectInput() != nil:
			saveUnsentBatch(socketPath, input.formatPathID(), true)
		default:
			saveUnsentBatch(socketPath, input.inputID, input.isRegularFile)
		}
	}
}

// saveUnsentBatch records a batch that cannot start. The exit status shows the failure even if that fails.
func saveUnsentBatch(socketPath, inputID string, isRepeatable bool) {
	directory, now := runfile.FindDirectory(socketPath), time.Now()
	if isRepeatable {
		_ = directory.SaveFailedBatch(inputID, now)
		return
	}
	record := directory.NewBatch(inputID, now)
	defer record.Close()
	_ = record.MarkFailed(now)
}
