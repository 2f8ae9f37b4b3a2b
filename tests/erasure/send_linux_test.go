package erasure

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/producer"
)

// sendProcess is `kalcount send` at the first relay of a running network.
type sendProcess struct {
	*testing.T
	network *harness.Network
	command *exec.Cmd
	input   io.WriteCloser
}

func startSend(t *testing.T, arguments string, hasDaemons bool) *sendProcess {
	t.Parallel()
	requirePtraceCapability(t)
	network := harness.NewNetwork(t, harness.Options{
		RelayCount: 4, KeeperCount: 2, RoundDuration: 10 * time.Second, ReportGrace: 5 * time.Second, PublishTimeout: time.Minute, HasDaemons: hasDaemons,
	})
	assert.RequireNoError(t, network.StartAll())
	relay := network.Relays[0]
	assert.RequireNoError(t, relay.WaitUntilListening(waitTimeout))
	command := exec.CommandContext(t.Context(), harness.GetBinaries(t).Kalcount, "send", "--timeout", "5m", "--socket", relay.GetEventSocket())
	command.Args = append(command.Args, strings.Fields(arguments)...)
	command.Dir = t.TempDir()
	input, err := command.StdinPipe()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		input.Close()
		_ = command.Wait()
	})
	return &sendProcess{t, network, command, input}
}

func formatAddressEvents() (lines []byte) {
	for index := range sourceAddressCount {
		lines = fmt.Appendf(lines, "{\"type\":\"guard_connection\",\"client\":%q}\n", getSourceAddress(index))
	}
	return lines
}

func (p *sendProcess) writeInput(data []byte) {
	_, err := p.input.Write(data)
	assert.RequireNoError(p, err)
}

func (p *sendProcess) waitForAddressCount(description string, minCount, maxCount int) {
	addresses := listSourceAddresses()
	assert.RequireNoError(p, harness.WaitUntil(waitTimeout, description, func() bool {
		count := len(captureProcess(p.T, p.command.Process.Pid).findSecrets(addresses))
		return minCount <= count && count <= maxCount
	}))
}

func (p *sendProcess) waitUntilBuffered() {
	p.waitForAddressCount("positive control: the buffered addresses are found", sourceAddressCount*9/10, sourceAddressCount)
}

func (p *sendProcess) waitUntilErased() {
	p.waitForAddressCount("the received addresses are erased", 0, 0)
}

func TestSendErasesReceivedLines(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{"--continuous", "--continuous -- cat", "--follow -"} {
		t.Run(arguments, func(t *testing.T) {
			send := startSend(t, arguments, true)
			relay := send.network.Relays[0]
			writeEvents := send.writeInput
			if arguments == "--follow -" {
				writeEvents = send.startProducer()
			}
			// The first write returns once the command reads its input.
			writeEvents(formatAddressEvents())
			assert.RequireNoError(t, relay.Pause())
			writeEvents(formatAddressEvents())
			send.waitUntilBuffered()
			assert.RequireNoError(t, relay.Resume())
			send.waitUntilErased()
		})
	}
}

// startProducer returns a function that writes one frame to the input.
func (p *sendProcess) startProducer() (writeFrame func(lines []byte)) {
	stream := producer.Start(producer.GetRunFile(p.network.Relays[0].GetEventSocket(), "daemon-1"), time.Now(), p.writeInput)
	return func(lines []byte) {
		stream.WriteEvents(lines)
		stream.WriteHeartbeat(time.Now())
	}
}

func TestSendErasesABatchWhoseOutcomeIsWithheld(t *testing.T) {
	send := startSend(t, "-- cat", false)
	send.writeInput(formatAddressEvents())
	send.waitUntilBuffered()
	// Another relay's batch commits once a round has started.
	emptyBatch := exec.CommandContext(t.Context(), send.command.Path, "send", "--socket", send.network.Relays[1].GetEventSocket())
	assert.RequireNoError(t, emptyBatch.Run())
	assert.RequireNoError(t, send.network.Tally.Pause())
	// A restarted relay withholds outcomes until it has enrolled again.
	assert.RequireNoError(t, errors.Join(send.network.Relays[0].Stop(), send.network.Relays[0].Start()))
	assert.RequireNoError(t, send.input.Close())
	send.waitUntilErased()
	assert.RequireNoError(t, send.network.Tally.Resume())
	assert.RequireNoError(t, send.command.Wait())
}
