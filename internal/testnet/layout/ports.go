package layout

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// Loopback is the host of every collector of a network on one machine.
const Loopback = "127.0.0.1"

// The ports in this range are below the ephemeral range, which starts at 16,384 on some Linux systems, so that no
// outgoing connection takes the port of a collector that is down. They are also below those of tests/harness, which
// start at 10,000 and are reserved in blocks of another size.
const (
	firstPort = 2_000
	lastPort  = 7_000
)

// ReservePorts finds PortCount free loopback ports. Until the returned listener is closed, it occupies the last of
// them, which no node uses, so that no other run chooses the same ones.
func ReservePorts() (basePort int, reservation io.Closer, err error) {
	for _, block := range rand.Perm((lastPort - firstPort) / PortCount) {
		basePort = firstPort + block*PortCount
		reservation, err = listen(basePort + PortCount - 1)
		if err != nil {
			continue
		}
		if arePortsFree(basePort, PortCount-1) {
			return basePort, reservation, nil
		}
		reservation.Close()
	}
	return 0, nil, errors.Join(errors.New("no range of free loopback ports"), err)
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(Loopback, strconv.Itoa(port)))
}

func arePortsFree(basePort, count int) bool {
	for offset := range count {
		listener, err := listen(basePort + offset)
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
