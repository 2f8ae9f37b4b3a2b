package links

import (
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
	"github.com/kalvane/kalcount/tests/lightrelay"
)

// getRelayAddress returns an address of relayPrefix other than that of its device.
func getRelayAddress(relayIndex int) netip.Addr {
	address := relayPrefix.Addr().As4()
	address[2] = byte(1 + relayIndex/250)
	address[3] = byte(1 + relayIndex%250)
	return netip.AddrFrom4(address)
}

// startRelay runs a relay until the end of the test. Without overlapsLaterRounds it enrolls for no round after the next,
// whose enroll window only a compressed schedule opens during the burst.
func (r *run) startRelay(index int, settings *node.Settings) {
	dialer := net.Dialer{
		LocalAddr: &net.TCPAddr{IP: getRelayAddress(index).AsSlice()},
		KeepAlive: -1,
		Control: func(_, _ string, raw syscall.RawConn) error {
			wire.TuneSocket(raw)
			return nil
		},
	}
	recordConfirmation := sync.OnceFunc(func() { r.traffic.recordConfirmation(index) })
	options := lightrelay.Options{
		Index: index, Key: r.files.DeriveIdentity(r.files.Relays[index].Name), Settings: settings, Dial: dialer.DialContext,
		LogHandler: r.traffic.logger.With("relay", index).Handler(),
		LastRound:  r.traffic.round + protocol.RoundID(r.files.Measurement.Schedule.RoundDuration/time.Second),
		WrapCall: func(call lightrelay.CallFunc) lightrelay.CallFunc {
			return r.traffic.wrapCall(index, r.overlapsLaterRounds, call)
		},
		OnReportConfirmed: func(protocol.RoundID) { recordConfirmation() },
	}
	if r.overlapsLaterRounds {
		options.LastRound = 0
	}
	r.relays.Go(func() { lightrelay.Run(r.t.Context(), options) })
}

func (r *trafficRecord) wrapCall(relayIndex int, endsLaterRounds bool, call lightrelay.CallFunc) lightrelay.CallFunc {
	return func(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
		if reading, precedesSeal := request.(*protocol.TimeRequest); precedesSeal && !endsLaterRounds && reading.Sequence.Round > r.round {
			go done(protocol.Refuse(protocol.Rejected, "only a compressed schedule ends the next round this soon"), nil)
			return
		}
		r.recordRequest(relayIndex, peer.Address, request)
		sentAt := time.Now()
		call(peer, request, timeout, func(response protocol.Message, err error) {
			r.traceCall(relayIndex, peer.Address, sentAt, request, response)
			r.recordOutcome(relayIndex, request, response, err)
			done(response, err)
		})
	}
}
