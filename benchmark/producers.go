package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/benchmark/procfs"
	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/testnet/layout"
)

const (
	// The Python daemon sends the events of a small file pythonRepeatCount times, so that parsing them is negligible.
	pythonRepeatCount = 100
	pythonDaemon      = `
import json, sys
sys.path.append("examples/python-source")
from kalcount_source import Source
events = [json.loads(line) for line in sys.stdin] * int(sys.argv[2])
source = Source(sys.argv[1])
for event in events:
    source.send_event(event)
assert source.close()`
)

// producerBenchmark runs one producer after another as the source of one relay.
type producerBenchmark struct {
	*localNetwork
	socketPath, eventsPath, logPath string
	roundDuration                   time.Duration
}

// producerRun is the cost of one sender.
type producerRun struct{ wallTime, cpuTime time.Duration }

// measureProducers times each interface that sends events, and checks the published total.
func (b *benchmark) measureProducers(ctx context.Context) error {
	// The follower starts after its log's writer has exited, so its frames are late, and its whole run is downtime.
	schedule := newShortSchedule(b.roundDuration)
	schedule.ReportGrace = b.roundDuration / 2
	schedule.MaxSourceGap = b.roundDuration
	n, firstRound, err := b.startCountingNetwork(ctx, "producers", schedule)
	if err != nil {
		return err
	}
	defer n.stopNodes()
	p := &producerBenchmark{n, n.GetPath(n.Relays[0].Name, layout.EventSocket), b.getPath("produced.jsonl"), b.getPath("produced.log"), b.roundDuration}
	lineCount := b.scaleCount(5_000_000, 20_000)
	var expectedCircuitCount int64
	for _, form := range []struct {
		name                   string
		lineCount, repeatCount int
		run                    func() (producerRun, error)
	}{
		{"Go client", lineCount, 1, func() (producerRun, error) { return p.runClient(client.Options{}) }},
		{"`send --continuous -- cat`", lineCount, 1, p.buildSend("--continuous", "--", "cat")},
		{"`send --follow LOG`", lineCount, 1, p.followWrittenLog},
		{"`send -- cat`", lineCount, 1, p.addIdleSource(p.buildSend("--", "cat"))},
		{"`send FILE`", lineCount, 1, p.addIdleSource(p.buildSend(p.eventsPath))},
		{"Python", lineCount / 5 / pythonRepeatCount, pythonRepeatCount, func() (producerRun, error) {
			return p.runProgram("python3", "-B", "-c", pythonDaemon, p.socketPath, fmt.Sprint(pythonRepeatCount))
		}},
	} {
		circuitCount, err := b.writeEvents(p.eventsPath, form.lineCount)
		if err != nil {
			return err
		}
		expectedCircuitCount += circuitCount * int64(form.repeatCount) * repeatCount
		rates, err := p.measureRates(form.lineCount*form.repeatCount, form.run)
		if err != nil {
			return fmt.Errorf("%s: %w", form.name, err)
		}
		b.producerRows = append(b.producerRows, append([]string{form.name}, rates...))
	}
	if b.idleFollowerFraction, err = p.measureIdleFollower(time.Duration(b.scaleCount(20, 1)) * time.Second); err != nil {
		return err
	}
	return n.checkCircuitTotal(firstRound, expectedCircuitCount)
}

// measureRates returns the medians of the events per second of the sender's CPU time, of that with the relay's, and of wall time.
func (p *producerBenchmark) measureRates(eventCount int, run func() (producerRun, error)) (rates []string, err error) {
	var durations [3][]time.Duration
	for range repeatCount {
		relayStart, startErr := procfs.ReadCPUTime(p.relayProcesses[0].id)
		result, runErr := p.replaceIdleSource(run)
		relayEnd, endErr := procfs.ReadCPUTime(p.relayProcesses[0].id)
		if err := errors.Join(startErr, runErr, endErr); err != nil {
			return nil, err
		}
		for index, duration := range []time.Duration{result.cpuTime, result.cpuTime + relayEnd - relayStart, result.wallTime} {
			durations[index] = append(durations[index], duration)
		}
	}
	for _, samples := range durations {
		rates = append(rates, fmt.Sprintf("%.3g M/s", float64(eventCount)/findMedian(samples).Seconds()/1e6))
	}
	return rates, nil
}

// replaceIdleSource calls run between two runs of the relay's idle source.
func (p *producerBenchmark) replaceIdleSource(run func() (producerRun, error)) (producerRun, error) {
	closeErr := p.sources[0].Close(p.ctx)
	result, runErr := run()
	var openErr error
	p.sources[0], openErr = p.openIdleSource(p.Relays[0].Name)
	return result, errors.Join(closeErr, runErr, openErr)
}

// addIdleSource is for a batch, which needs the relay's source to be running.
func (p *producerBenchmark) addIdleSource(run func() (producerRun, error)) func() (producerRun, error) {
	return func() (producerRun, error) {
		source, err := p.openIdleSource(p.Relays[0].Name)
		if err != nil {
			return producerRun{}, err
		}
		// A pipe's batch that exceeds the buffer fails if its round ends during the transfer.
		if remaining := p.roundDuration - time.Duration(time.Now().UnixNano())%p.roundDuration; remaining < p.roundDuration/4 {
			time.Sleep(remaining + time.Second)
		}
		result, err := run()
		return result, errors.Join(err, source.Close(p.ctx))
	}
}

func (p *producerBenchmark) buildSend(arguments ...string) func() (producerRun, error) {
	return func() (producerRun, error) {
		return p.runProgram(p.binary, append([]string{"send", "--socket", p.socketPath}, arguments...)...)
	}
}

// runProgram gives the events to the program's standard input.
func (p *producerBenchmark) runProgram(program string, arguments ...string) (producerRun, error) {
	events, err := os.Open(p.eventsPath)
	if err != nil {
		return producerRun{}, err
	}
	defer events.Close()
	c := newCommand(p.ctx, program, arguments...)
	start := time.Now()
	c.Stdin = events
	if _, err := c.readOutput(); err != nil {
		return producerRun{}, err
	}
	return producerRun{time.Since(start), c.ProcessState.UserTime() + c.ProcessState.SystemTime()}, nil
}

func (p *producerBenchmark) runClient(options client.Options) (producerRun, error) {
	events, readErr := os.ReadFile(p.eventsPath)
	// The garbage of the events' preparation is not the client's.
	debug.FreeOSMemory()
	cpuStart, startErr := procfs.ReadCPUTime(os.Getpid())
	start := time.Now()
	source, openErr := client.Open(p.socketPath, options)
	if err := errors.Join(readErr, startErr, openErr); err != nil {
		return producerRun{}, err
	}
	for line := range bytes.Lines(events) {
		_, _ = source.Send(line) // Close reports a loss.
	}
	closeErr := source.Close(p.ctx)
	cpuEnd, endErr := procfs.ReadCPUTime(os.Getpid())
	return producerRun{time.Since(start), cpuEnd - cpuStart}, errors.Join(closeErr, endErr)
}

func (p *producerBenchmark) followWrittenLog() (producerRun, error) {
	if _, err := p.runClient(client.Options{LogPath: p.logPath, BlockTimeout: time.Minute}); err != nil {
		return producerRun{}, err
	}
	return p.runFollower(func(int) error { return nil })
}

// runFollower stops the follower after whileRunning, and then removes the log.
func (p *producerBenchmark) runFollower(whileRunning func(processID int) error) (producerRun, error) {
	c := newCommand(p.ctx, p.binary, "send", "--socket", p.socketPath, "--follow", p.logPath)
	start := time.Now()
	stderr, pipeErr := c.StderrPipe()
	if err := errors.Join(pipeErr, c.Start()); err != nil {
		return producerRun{}, err
	}
	// It handles signals once it has printed its first line.
	reader := bufio.NewReader(stderr)
	_, readErr := reader.ReadString('\n')
	err := errors.Join(readErr, whileRunning(c.Process.Pid), c.Process.Signal(syscall.SIGTERM))
	output, readErr := io.ReadAll(reader)
	if err := errors.Join(err, readErr, c.Wait()); err != nil {
		return producerRun{}, fmt.Errorf("%w\n%s", err, output)
	}
	return producerRun{time.Since(start), c.ProcessState.UserTime() + c.ProcessState.SystemTime()}, os.Remove(p.logPath)
}

// measureIdleFollower returns the fraction of a core that the follower of a log with only heartbeats uses.
func (p *producerBenchmark) measureIdleFollower(duration time.Duration) (fraction float64, err error) {
	_, err = p.replaceIdleSource(func() (producerRun, error) {
		source, err := client.Open(p.socketPath, client.Options{LogPath: p.logPath})
		if err != nil {
			return producerRun{}, err
		}
		return p.runFollower(func(processID int) error {
			time.Sleep(time.Second)
			cpuStart, startErr := procfs.ReadCPUTime(processID)
			sleepErr := sleepUntil(p.ctx, time.Now().Add(duration))
			cpuEnd, endErr := procfs.ReadCPUTime(processID)
			fraction = (cpuEnd - cpuStart).Seconds() / duration.Seconds()
			return errors.Join(startErr, sleepErr, endErr, source.Close(p.ctx))
		})
	})
	return fraction, err
}
