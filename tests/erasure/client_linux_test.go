package erasure

import (
	"bufio"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

const (
	// sourceSocketVariable makes the test binary act as a relay daemon that uses the client package.
	sourceSocketVariable = "KALCOUNT_ERASURE_SOCKET"
	sourceAddressCount   = 10_000
)

func getSourceAddress(index int) netip.Addr {
	address := netip.MustParseAddr(ipv6Prefix + "0").As16()
	address[14], address[15] = byte(0x10+index>>8), byte(index)
	return netip.AddrFrom16(address)
}

func listSourceAddresses() (addresses []secret) {
	for index := range sourceAddressCount {
		text := getSourceAddress(index).String()
		addresses = append(addresses, secret{text, [][]byte{[]byte(text[len(text)-wordSize:])}})
	}
	return addresses
}

// runClientSource prints a line once it has sent the events.
func runClientSource(socketPath string) error {
	source, err := client.Open(socketPath, client.Options{})
	if err != nil {
		return err
	}
	// Each signal saves the registers of a thread.
	signals := time.NewTicker(50 * time.Microsecond)
	go func() {
		for range signals.C {
			_ = syscall.Kill(os.Getpid(), syscall.SIGURG) // A process may signal itself.
		}
	}()
	for index := range sourceAddressCount {
		if _, err := source.SendGuardConnection(getSourceAddress(index)); err != nil {
			return err
		}
	}
	signals.Stop()
	fmt.Println("sent")
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func TestClientErasesReleasedBuffers(t *testing.T) {
	t.Parallel()
	requirePtraceCapability(t)
	relay := harness.NewNetwork(t, harness.Options{
		RelayCount: 4, KeeperCount: 2, RoundDuration: time.Minute, ReportGrace: time.Second, PublishTimeout: time.Minute, HasDaemons: true,
	}).Relays[0]
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), sourceSocketVariable+"="+relay.GetEventSocket())
	command.Stderr = os.Stderr
	_, err := command.StdinPipe()
	assert.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	addresses := listSourceAddresses()
	progress := bufio.NewScanner(output)
	if !progress.Scan() {
		t.Fatalf("the source has ended before it had sent its events: %v", progress.Err())
	}
	countAddresses := func() int { return len(captureProcess(t, command.Process.Pid).findSecrets(addresses)) }
	// An address that spans two of the client's buffers is not found.
	if count := countAddresses(); count < sourceAddressCount*9/10 {
		t.Errorf("positive control: found %d of %d addresses while the relay is down", count, sourceAddressCount)
	}
	assert.RequireNoError(t, relay.Start())
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the received addresses are erased", func() bool { return countAddresses() == 0 }))
}
