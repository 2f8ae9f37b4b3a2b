package links

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

const (
	// roleVariable tells a process of the test binary that it is the emulator, or that it runs the tests in a new namespace.
	roleVariable = "KALCOUNT_LINKS_ROLE"
	emulatorRole = "emulator"
	isolatedRole = "isolated"
	// childVariable is set in a process that runs one parallel test.
	childVariable = "KALCOUNT_LINKS_CHILD"

	tunPath    = "/dev/net/tun"
	deviceName = "wan"
	// deviceQueueLength keeps a device from dropping packets that the emulator has yet to read.
	deviceQueueLength = 30_000
	// emulatorNiceness keeps the links' rates and delays independent of the relays' CPU time.
	emulatorNiceness = "-10"
)

// The addresses are from the range that RFC 2544 reserves for benchmarks, and exist only in the test's namespaces.
var (
	networkPrefix = netip.MustParsePrefix("198.18.0.0/15")
	relayPrefix   = netip.MustParsePrefix("198.19.0.0/16")
)

func TestMain(m *testing.M) {
	switch os.Getenv(roleVariable) {
	case emulatorRole:
		if err := runEmulator(); err != nil {
			log.Fatal(err)
		}
		return
	case "":
		// A running Go process cannot move all of its threads to a new namespace.
		command := exec.Command(os.Args[0], os.Args[1:]...)
		command.Env = append(os.Environ(), roleVariable+"="+isolatedRole)
		command.Stdout = os.Stdout
		command.Stderr = os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: unix.SIGKILL}
		if unix.Access(tunPath, unix.W_OK) == nil && command.Start() == nil {
			_ = command.Wait() // The exit code has the outcome.
			os.Exit(command.ProcessState.ExitCode())
		}
	}
	os.Exit(harness.RunMain(m))
}

func requireNamespaces(t testing.TB) {
	if os.Getenv(roleVariable) != isolatedRole {
		t.Skipf("creating network namespaces needs root and %s", tunPath)
	}
}

// runInParallel runs test beside others that need little CPU time. A process has one namespace for relays, so test gets a process of its own.
func runInParallel(t *testing.T, test func()) {
	harness.RequireLongTests(t)
	requireNamespaces(t)
	if os.Getenv(childVariable) != "" {
		test()
		return
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-output-dir="+*outputDirectory)
	command.Env = append(os.Environ(), roleVariable+"=", childVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Errorf("the test's process has not passed, with the error %v:\n%s", err, output)
	}
}

// host is a network namespace whose only route leads through device.
type host struct {
	prefix netip.Prefix
	device *os.File
	// controlSocket belongs to the namespace.
	controlSocket int
	// The other fields are zero for the host of the relays. The thread with threadID is in the namespace, and runs tasks.
	threadID int
	tasks    chan func()
	command  *exec.Cmd
}

func configureInterface(descriptor int, name string, request uint, setValue func(*unix.Ifreq)) error {
	value, err := unix.NewIfreq(name)
	if err == nil {
		setValue(value)
		err = unix.IoctlIfreq(descriptor, request, value)
	}
	return os.NewSyscallError(fmt.Sprintf("ioctl %#x of interface %s", request, name), err)
}

func (h *host) setFlags(name string, flags uint16) error {
	return configureInterface(h.controlSocket, name, unix.SIOCSIFFLAGS, func(value *unix.Ifreq) { value.SetUint16(flags) })
}

func (h *host) setAddress(name string, address netip.Addr, prefixLength int) error {
	setBytes := func(request uint, data []byte) error {
		// SetInet4Addr fails only for another length than 4.
		return configureInterface(h.controlSocket, name, request, func(value *unix.Ifreq) { _ = value.SetInet4Addr(data) })
	}
	return errors.Join(setBytes(unix.SIOCSIFADDR, address.AsSlice()), setBytes(unix.SIOCSIFNETMASK, net.CIDRMask(prefixLength, 32)))
}

// attachDevice creates the device in the namespace of the calling thread.
func (h *host) attachDevice(t testing.TB, address netip.Addr) error {
	descriptor, err := unix.Open(tunPath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	err = configureInterface(descriptor, deviceName, unix.TUNSETIFF, func(value *unix.Ifreq) { value.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) })
	h.device = os.NewFile(uintptr(descriptor), tunPath)
	t.Cleanup(func() { h.device.Close() })
	if err != nil {
		return err
	}
	if h.controlSocket, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return err
	}
	t.Cleanup(func() { unix.Close(h.controlSocket) })
	return errors.Join(
		h.setAddress(deviceName, address, networkPrefix.Bits()),
		configureInterface(h.controlSocket, deviceName, unix.SIOCSIFTXQLEN, func(value *unix.Ifreq) { value.SetUint32(deviceQueueLength) }),
		h.setFlags("lo", unix.IFF_UP),
		h.setFlags(deviceName, unix.IFF_UP),
		// Reno reacts to loss as the usual CUBIC does, and every namespace may select it.
		os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0),
	)
}

// createRelayHost gives the test's own namespace every address of relayPrefix.
func createRelayHost(t testing.TB) *host {
	h := &host{prefix: relayPrefix}
	address := relayPrefix.Addr().Next()
	assert.RequireNoError(t, h.attachDevice(t, address))
	assert.RequireNoError(t, h.setAddress("lo:relays", address, relayPrefix.Bits()))
	return h
}

// startHost runs command in a new namespace until the end of the test.
func startHost(t testing.TB, address netip.Addr, command *exec.Cmd) *host {
	h := &host{prefix: netip.PrefixFrom(address, address.BitLen()), tasks: make(chan func())}
	go func() {
		// The thread stays locked, and therefore ends with this goroutine.
		runtime.LockOSThread()
		for task := range h.tasks {
			task()
		}
	}()
	t.Cleanup(func() { close(h.tasks) })
	assert.RequireNoError(t, h.runOnThread(func() error {
		h.threadID = unix.Gettid()
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		return h.attachDevice(t, address)
	}))
	assert.RequireNoError(t, h.startProcess(command))
	t.Cleanup(h.destroyHost)
	return h
}

func (h *host) runOnThread(task func() error) error {
	done := make(chan error)
	h.tasks <- func() { done <- task() }
	return <-done
}

// startProcess runs a copy of command.
func (h *host) startProcess(command *exec.Cmd) error {
	h.command = &exec.Cmd{Path: command.Path, Args: command.Args, Stderr: command.Stderr, SysProcAttr: &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}}
	return h.runOnThread(h.command.Start)
}

// stopProcess may be repeated. The process's log has any earlier failure.
func (h *host) stopProcess(signal os.Signal) {
	_ = h.command.Process.Signal(signal)
	_ = h.command.Wait()
}

// destroyHost cuts the link before it kills the process, so that no peer gets a reset. It may be repeated.
func (h *host) destroyHost() {
	_ = h.setFlags(deviceName, 0)
	h.stopProcess(os.Kill)
}

// countReceivedBytes returns the size of the IP packets that have reached the host.
func (h *host) countReceivedBytes() (byteCount int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/net/dev", h.threadID))
	if _, row, found := strings.Cut(string(text), deviceName+":"); found {
		byteCount, _ = strconv.Atoi(strings.Fields(row)[0])
	}
	return byteCount
}

// readPeakMemory returns the most bytes that have been resident in the host's running process.
func (h *host) readPeakMemory() int {
	var kibibyteCount int
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", h.command.Process.Pid))
	if _, row, found := strings.Cut(string(text), "VmHWM:"); found {
		kibibyteCount, _ = strconv.Atoi(strings.Fields(row)[0])
	}
	return kibibyteCount << 10
}

// startEmulator connects hosts until the end of the test.
func startEmulator(t testing.TB, hosts []*host, links topology) {
	command := exec.Command("nice", "-n", emulatorNiceness, os.Args[0])
	command.Env = append(os.Environ(), roleVariable+"="+emulatorRole)
	command.Stderr = os.Stderr
	for _, h := range hosts {
		links.Prefixes = append(links.Prefixes, h.prefix)
		command.ExtraFiles = append(command.ExtraFiles, h.device)
	}
	input, err := command.StdinPipe()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, command.Start())
	t.Cleanup(func() { assert.RequireNoError(t, errors.Join(input.Close(), command.Wait())) })
	assert.RequireNoError(t, json.NewEncoder(input).Encode(links))
}
