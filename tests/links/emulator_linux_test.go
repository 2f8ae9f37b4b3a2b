package links

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	maxPacketSize = 1500
	// A queue drops the packets that would wait for longer than maxQueueTime, but holds at least minQueueSize bytes.
	maxQueueTime = 150 * time.Millisecond
	minQueueSize = 4 * maxPacketSize
	// maxPacketsInFlight exceeds the packets in the queue and on the path of a link of 1 Gbit/s.
	maxPacketsInFlight = 1 << 16

	ipHeaderSize      = 20
	sourceOffset      = 12
	destinationOffset = 16
)

// topology is the input of the emulator's process.
type topology struct {
	// Prefixes holds the addresses behind each device that the process has inherited, in the order of the descriptors.
	Prefixes []netip.Prefix
	// Rates holds the bytes per second, in each direction, of the addresses with a limited link.
	Rates map[netip.Addr]float64
	// The rates of Degraded fall to degradedFraction at DegradedAt.
	Degraded   []netip.Addr
	DegradedAt time.Time
	// Delay and LossProbability apply to each packet.
	Delay           time.Duration
	LossProbability float64
}

type scheduledPacket struct {
	data  []byte
	dueAt time.Time
}

// link is one direction of a host's link: a queue that drops at its tail, a transmitter and a path.
type link struct {
	// rate is in bytes per second, and 0 for no limit.
	rate    float64
	delay   time.Duration
	packets chan scheduledPacket

	mutex     sync.Mutex
	drainedAt time.Time
}

func startLink(rate float64, delay time.Duration, deliver func(packet []byte)) *link {
	l := &link{rate: rate, delay: delay, packets: make(chan scheduledPacket, maxPacketsInFlight)}
	go func() {
		for packet := range l.packets {
			time.Sleep(time.Until(packet.dueAt))
			deliver(packet.data)
		}
	}()
	return l
}

func computeTransferTime(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

func (l *link) sendPacket(packet []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	departure := time.Now()
	if l.rate > 0 {
		queueTime := max(l.drainedAt.Sub(departure), 0)
		if queueTime > max(maxQueueTime, computeTransferTime(minQueueSize, l.rate)) {
			return
		}
		departure = departure.Add(queueTime + computeTransferTime(len(packet), l.rate))
		l.drainedAt = departure
	}
	l.packets <- scheduledPacket{packet, departure.Add(l.delay)}
}

// hostLinks holds one direction of the links behind a device. The addresses without a limit share one link.
type hostLinks struct {
	limited   map[netip.Addr]*link
	unlimited *link
}

func (t *topology) startHostLinks(prefix netip.Prefix, delay time.Duration, deliver func(packet []byte)) hostLinks {
	links := hostLinks{map[netip.Addr]*link{}, startLink(0, delay, deliver)}
	for address, rate := range t.Rates {
		if prefix.Contains(address) {
			links.limited[address] = startLink(rate, delay, deliver)
		}
	}
	for _, address := range t.Degraded {
		if degraded := links.limited[address]; degraded != nil {
			time.AfterFunc(time.Until(t.DegradedAt), func() {
				degraded.mutex.Lock()
				defer degraded.mutex.Unlock()
				degraded.rate *= degradedFraction
			})
		}
	}
	return links
}

func (h hostLinks) findLink(address netip.Addr) *link {
	if limited := h.limited[address]; limited != nil {
		return limited
	}
	return h.unlimited
}

func readAddress(packet []byte, offset int) netip.Addr {
	return netip.AddrFrom4([4]byte(packet[offset:]))
}

// runEmulator reads a topology from the standard input, and forwards packets until that input ends.
func runEmulator() error {
	const firstInheritedDescriptor = 3
	var t topology
	if err := json.NewDecoder(os.Stdin).Decode(&t); err != nil {
		return err
	}
	var devices []*os.File
	var downlinks []hostLinks
	for index, prefix := range t.Prefixes {
		if err := syscall.SetNonblock(firstInheritedDescriptor+index, true); err != nil {
			return err
		}
		device := os.NewFile(uintptr(firstInheritedDescriptor+index), prefix.String())
		devices = append(devices, device)
		// The device of a destroyed host is down, and refuses the packet.
		downlinks = append(downlinks, t.startHostLinks(prefix, 0, func(packet []byte) { _, _ = device.Write(packet) }))
	}
	routePacket := func(packet []byte) {
		destination := readAddress(packet, destinationOffset)
		for index, prefix := range t.Prefixes {
			if prefix.Contains(destination) && rand.Float64() >= t.LossProbability {
				downlinks[index].findLink(destination).sendPacket(packet)
			}
		}
	}
	for index, device := range devices {
		go readPackets(device, t.startHostLinks(t.Prefixes[index], t.Delay, routePacket))
	}
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}

func readPackets(device *os.File, uplinks hostLinks) {
	buffer := make([]byte, maxPacketSize)
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		if isIPv4 := size >= ipHeaderSize && buffer[0]>>4 == 4; isIPv4 {
			uplinks.findLink(readAddress(buffer, sourceOffset)).sendPacket(append([]byte(nil), buffer[:size]...))
		}
	}
}

func TestLinkDelaysPacketsAndBoundsItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetTime, delay = 10 * time.Millisecond, 75 * time.Millisecond
		start := time.Now()
		arrivals := make(chan time.Duration, 100)
		l := startLink(maxPacketSize/packetTime.Seconds(), delay, func([]byte) { arrivals <- time.Since(start) })
		for range cap(arrivals) {
			l.sendPacket(make([]byte, maxPacketSize))
		}
		close(l.packets)
		time.Sleep(time.Minute)
		if expected := int(maxQueueTime/packetTime) + 1; len(arrivals) != expected {
			t.Fatalf("the link has delivered %d packets, expected %d", len(arrivals), expected)
		}
		for index := range time.Duration(len(arrivals)) {
			if arrival, expected := <-arrivals, delay+(index+1)*packetTime; arrival != expected {
				t.Errorf("packet %d has arrived after %s, expected %s", index, arrival, expected)
			}
		}
	})
}
