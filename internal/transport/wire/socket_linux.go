package wire

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// TuneSocket sets an option that a listener passes on to the sockets that it accepts. The first acknowledgments travel
// with the answers, as later ones do anyway, which saves segments in each resumption. See journal/suspended-connections.md.
func TuneSocket(raw syscall.RawConn) {
	setOption(raw, unix.TCP_QUICKACK, 0)
}

// setUserTimeout bounds the wait for the acknowledgment of sent data, during which TCP sends no keepalive probes.
func setUserTimeout(raw syscall.RawConn, timeout time.Duration) {
	setOption(raw, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// setMaxRetransmissionTimeout needs Linux 6.15. Older kernels refuse the option, and keep their 120 s.
func setMaxRetransmissionTimeout(raw syscall.RawConn, timeout time.Duration) {
	setOption(raw, unix.TCP_RTO_MAX_MS, int(timeout.Milliseconds()))
}

func setOption(raw syscall.RawConn, option, value int) {
	_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
}

// minRestartRoundTrip excludes the paths on which BBR corrects its estimate within a fraction of a second.
const minRestartRoundTrip = 10 * time.Millisecond

var maySelectBBR = sync.OnceValue(func() bool { return maySelectCongestionControl("bbr") })

// maySelectCongestionControl tries the algorithm name on a new socket.
func maySelectCongestionControl(name string) bool {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
}

// restartCongestionControl makes BBR probe the path as for a new connection, if the socket has no backlog and would pace
// size bytes over more than a round trip. On a mostly idle connection, one retransmission can replace BBR's estimate of
// the bandwidth by a few segments per round trip, which it then raises by a quarter in eight. See journal/finalize.md.
func restartCongestionControl(socket syscall.Conn, size int) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		roundTrip := time.Duration(info.Min_rtt) * time.Microsecond
		if info.Notsent_bytes > 0 || roundTrip < minRestartRoundTrip || float64(info.Pacing_rate)*roundTrip.Seconds() > float64(size) {
			return
		}
		// Only a change of the algorithm resets its state. Every process may select Reno, but a route can
		// give a socket an algorithm to which the process could not return.
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" && maySelectBBR() {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
		}
	})
}
