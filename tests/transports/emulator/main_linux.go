// Command emulator is a link with delay and loss, for a kernel without netem. Run it in a new network namespace:
//
//	ip tuntap add link0 mode tun && ip address add 10.0.0.1/24 dev link0 && ip link set link0 up txqueuelen 10000
//	emulator -delay 75ms -loss 0.01 &
//
// It returns each packet with its two addresses exchanged, so a client that dials 10.0.0.2 reaches the server on 10.0.0.1.
package main

import (
	"flag"
	"log"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

type packet struct {
	data  []byte
	dueAt time.Time
}

func main() {
	delay, loss := flag.Duration("delay", 0, "delay in each direction"), flag.Float64("loss", 0, "probability that a packet is dropped")
	flag.Parse()
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		log.Fatal(err)
	}
	request, _ := unix.NewIfreq("link0") // This fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		log.Fatal(err)
	}
	packets := make(chan packet, 1<<16)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueAt))
			_, _ = unix.Write(device, next.data) // A failed write is a lost packet.
		}
	}()
	for {
		data := make([]byte, 1500)
		size, _ := unix.Read(device, data)
		if isIPv4 := size >= 20 && data[0]>>4 == 4; isIPv4 && rand.Float64() >= *loss {
			data[15], data[19] = data[19], data[15]
			packets <- packet{data[:size], time.Now().Add(*delay)}
		}
	}
}
