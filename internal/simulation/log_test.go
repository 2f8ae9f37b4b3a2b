package simulation

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/protocol"
)

const maxLoggedMessageLength = 160

var (
	byteListPattern = regexp.MustCompile(`\[(\d+ ){12,}\d+\]`)
	digestPattern   = regexp.MustCompile(`\b([0-9a-f]{6})[0-9a-f]{58}\b`)
)

// logExchange logs every completed call but the polls.
func (c *call) logExchange(response protocol.Message, err error) {
	if isPoll(c.request) {
		return
	}
	outcome := fmt.Sprint(err)
	if err == nil {
		outcome = formatMessage(response)
	}
	c.caller.simulator.writeLog(c.caller.name, "call at %.3f to %s: %s -> %s", c.sentAt.Seconds(), c.callee.name, formatMessage(c.request), outcome)
}

func formatMessage(message protocol.Message) string {
	var detail any = message
	switch message := message.(type) {
	case *protocol.StatusRequest:
		detail = ""
	case *protocol.Status:
		detail = []any{strconv.Itoa(len(message.Descriptors)) + " descriptors", message.Rounds}
	case *protocol.EnrollRequest:
		header := &message.Enrollment.Header
		detail = []any{message.Round, header.ComputeDigest(), "ancestors", header.Ancestors, "all", message.WaitsForAll}
	case *protocol.PartsRequest:
		detail = []any{message.Round, len(message.Parts)}
	case *protocol.ReplicaRequest:
		detail = []any{message.Times.ID, "poll", message.Poll != nil, "probe", message.IsProbe, "offer", message.Offer != nil, "draft", message.Draft != nil,
			"parts", message.Parts != nil, "ballot", message.Ballot != nil, "release", message.IsRelease, "abort", message.Abort != nil}
	case *protocol.FetchRequest:
		detail = message.Inventory.Times.ID
	case *protocol.Evidence:
		detail = ""
	case *protocol.AdvanceRequest:
		detail = []any{message.Evidence.Round, "proposal", message.Inventory.Proposal, "votes", message.Inventory.Votes, "needs release", message.NeedsRelease}
	case *protocol.AdvanceResponse:
		detail = []any{"votes", message.Inventory.Votes, "aborts", message.Inventory.Aborts, "missing", len(message.Missing), "release", message.Release != nil}
	}
	text := strings.TrimPrefix(fmt.Sprintf("%T %+v", message, detail), "*protocol.")
	text = digestPattern.ReplaceAllString(byteListPattern.ReplaceAllString(text, "[...]"), "$1")
	if _, isStatus := message.(*protocol.Status); isStatus {
		return text
	}
	return fmt.Sprintf("%.*s", maxLoggedMessageLength, text)
}
