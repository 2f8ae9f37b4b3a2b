package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/runfile"
)

// durationPattern matches what is meant as a duration, valid or not.
var durationPattern = regexp.MustCompile(`^([0-9]+([.,][0-9]+)? ?[a-zA-Z]*)*$`)

// sendArguments is what is known of a command that cannot start.
type sendArguments struct {
	socketPath                string
	paths                     []string
	isFollowing, isContinuous bool
	// hasInvalidFlag is set if paths is only an estimate.
	hasInvalidFlag bool
	// mayBeFollowing is set if an unknown flag may stand for --follow, because that flag is absent.
	mayBeFollowing bool
}

// recordInvalidCommandLine records a command whose arguments do not parse.
func recordInvalidCommandLine(command *cobra.Command, parsedSocketPath string) {
	arguments := parseInvalidArguments(os.Args[1:])
	arguments.socketPath = cmp.Or(arguments.socketPath, parsedSocketPath)
	recordUnsentInputs(command, arguments)
}

// parseInvalidArguments reads a command line, with its subcommand, that cobra has refused. The word after an unknown flag is that
// flag's value, unless there is no other path. So is an invalid value of a known flag.
func parseInvalidArguments(words []string) sendArguments {
	arguments := sendArguments{hasInvalidFlag: true}
	var unknownValues []string
	var hasUnknownFlag, hasFormFlag bool
	pendingFlag, hasSubcommand := "", false
	for _, word := range words {
		word = normalizeDashes(word)
		previousFlag := pendingFlag
		pendingFlag = ""
		name, value, hasValue := strings.Cut(word, "=")
		switch name = strings.Replace(name, "--", "-", 1); {
		case resemblesFollowFlag(strings.ToLower(name)):
			hasFormFlag = true
			isEnabled, err := strconv.ParseBool(value)
			if arguments.isFollowing = isEnabled || err != nil; err != nil && value != "" {
				unknownValues = append(unknownValues, value)
			}
		case name == "-socket" && hasValue:
			arguments.socketPath = value
		case strings.HasPrefix(word, "-"):
			arguments.isContinuous = arguments.isContinuous || name == "-continuous"
			isUnknown := !slices.Contains([]string{"-", "-socket", "-timeout", "-max-lag", "-continuous"}, name)
			if hasUnknownFlag = hasUnknownFlag || isUnknown; !hasValue {
				pendingFlag = name
			} else if isUnknown && value != "" && canBeLog(value) {
				unknownValues = append(unknownValues, value)
			}
		case previousFlag == "-socket":
			arguments.socketPath = word
		case previousFlag == "-timeout" || previousFlag == "-max-lag":
			if !durationPattern.MatchString(word) {
				unknownValues = append(unknownValues, word)
			}
		case !hasSubcommand:
			hasSubcommand = true
		case previousFlag != "":
			unknownValues = append(unknownValues, word)
		default:
			arguments.paths = append(arguments.paths, word)
		}
	}
	if !slices.ContainsFunc(arguments.paths, func(path string) bool { return !isDetachedFlagValue(path) }) {
		arguments.paths = append(arguments.paths, unknownValues...)
	}
	arguments.mayBeFollowing = hasUnknownFlag && !hasFormFlag
	return arguments
}

// recordUnsentInputs records each input of a command that cannot start: a log as one that cannot be opened, and any other as a batch.
// An input that may be either is recorded as a possible log too, because a batch's record costs only its own round.
// On a terminal that is a typing error, which its user sees.
func recordUnsentInputs(command *cobra.Command, arguments sendArguments) {
	socketPath := arguments.socketPath
	if socketPath == "" || isTerminal(command.ErrOrStderr()) {
		return
	}
	if slices.ContainsFunc(arguments.paths, func(path string) bool { return normalizeDashes(path) != path }) {
		if normalized := parseInvalidArguments(os.Args[1:]); normalized.isFollowing {
			arguments = normalized
		}
	}
	if paths := slices.DeleteFunc(slices.Clone(arguments.paths), isMalformedFollowFlag); len(paths) > 0 && len(paths) < len(arguments.paths) {
		arguments.paths, arguments.isFollowing = paths, true
	}
	for _, path := range arguments.paths {
		if !arguments.isFollowing && (arguments.mayBeFollowing || arguments.isContinuous) && path != "-" && canBeLog(path) {
			recordPossibleLog(command, socketPath, path)
		}
	}
	if len(arguments.paths) == 0 || (arguments.hasInvalidFlag && !arguments.isFollowing) {
		arguments.paths = []string{"-"}
	}
	if paths := slices.DeleteFunc(slices.Clone(arguments.paths), isDetachedFlagValue); arguments.isFollowing && len(paths) > 0 {
		arguments.paths = paths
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
			recordUnfollowedLog(command, socketPath, path)
		case input.inspectInput() != nil:
			saveUnsentBatch(socketPath, input.formatPathID(), true)
		default:
			saveUnsentBatch(socketPath, input.inputID, input.isRegularFile)
		}
	}
}

// recordUnfollowedLog makes the relay wait for the log at path.
func recordUnfollowedLog(command *cobra.Command, socketPath, path string) {
	record := newLogRecord(&eventSender{inputName: path}, runfile.FindDirectory(socketPath))
	err := record.recordFailedStart(cmp.Or(probeLog(path), errors.New("this command does not follow the log")))
	record.slot.unlockSlot()
	fmt.Fprintf(command.ErrOrStderr(), "%s: %v\n", path, err)
}

// recordPossibleLog makes a relay in batch mode report no round until path has a follower.
func recordPossibleLog(command *cobra.Command, socketPath, path string) {
	const message = "%s: this may be a log, so in batch mode no round counts until --follow reads it; if it is none, run `kalcount reset-sources`\n"
	record := newLogRecord(&eventSender{inputName: path}, runfile.FindDirectory(socketPath))
	defer record.slot.unlockSlot()
	if !record.findEarlierRecord(probeLog(path)) && record.directory.SavePossibleLog(record.slot.getKey(), time.Now()) == nil {
		fmt.Fprintf(command.ErrOrStderr(), message, path)
	}
}

// resemblesFollowFlag reports whether name abbreviates "-follow", or is that word with letters transposed, repeated or omitted.
func resemblesFollowFlag(name string) bool {
	isMisspelled := (len(name) >= len("-folow") || strings.HasPrefix(name, "-fol")) && strings.Trim(name, "-flow") == ""
	return strings.HasPrefix(name, "-f") && (strings.HasPrefix("-follow", name) || isMisspelled || name == "-follows")
}

// normalizeDashes replaces the leading non-ASCII dashes of a word that names no file with "--".
func normalizeDashes(word string) string {
	name := strings.TrimLeft(word, "\u2013\u2014\u2212")
	if _, err := os.Lstat(word); name != word && errors.Is(err, os.ErrNotExist) {
		return "--" + name
	}
	return word
}

// isMalformedFollowFlag reports whether word names no file, and is --follow with other dashes or none.
func isMalformedFollowFlag(word string) bool {
	_, err := os.Lstat(word)
	return strings.EqualFold(strings.TrimLeft(word, "-\u2013\u2014"), "follow") && errors.Is(err, os.ErrNotExist)
}

// canBeLog reports whether path is a regular file, or may become one.
func canBeLog(path string) bool {
	if info, err := os.Stat(path); err == nil {
		return info.Mode().IsRegular()
	}
	return !isDetachedFlagValue(path)
}

// isDetachedFlagValue reports whether word names no file, and is a Boolean, a duration or a duration's unit.
func isDetachedFlagValue(word string) bool {
	_, boolErr := strconv.ParseBool(word)
	_, durationErr := time.ParseDuration("1" + word)
	_, statErr := os.Lstat(word)
	return (boolErr == nil || durationErr == nil) && errors.Is(statErr, os.ErrNotExist)
}

// probeLog returns the error with which a follower of path would fail to open it.
func probeLog(path string) error {
	follower, err := logfile.Open(path, func([]byte) {})
	if err == nil {
		follower.Close()
	}
	return err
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
