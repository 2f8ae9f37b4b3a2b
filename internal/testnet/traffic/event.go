package traffic

import (
	"encoding/binary"
	"net/netip"
	"strconv"
)

// Kind is the type of an event.
type Kind uint8

// The values of Kind.
const (
	ExitStream Kind = iota
	ExitCircuit
	GuardCircuit
	GuardConnection
	BridgeConnection
	// Malformed is a line that the relay must reject and count in rejected_events.
	Malformed
	KindCount
)

// String returns the value of the event's field "type", and "" for Malformed.
func (k Kind) String() string {
	return [...]string{"exit_stream", "exit_circuit", "guard_circuit", "guard_connection", "bridge_connection", ""}[k]
}

// Event is one synthetic event. Fields that its kind lacks are zero.
type Event struct {
	Kind                    Kind
	Port                    uint16
	BytesRead, BytesWritten uint64
	// Client is the index of the client. IsMapped selects the IPv4-mapped spelling of an IPv4 address.
	Client   uint32
	IsMapped bool
	// Country is the rank of the client's country, or 0 in a workload without countries.
	Country   uint8
	Transport string
}

// AppendJSON appends the event's line, without a newline.
func (e *Event) AppendJSON(line []byte) []byte {
	line = append(append(line, `{"type":"`...), e.Kind.String()...)
	switch e.Kind {
	case ExitStream:
		line = strconv.AppendUint(append(line, `","port":`...), uint64(e.Port), 10)
		line = strconv.AppendUint(append(line, `,"bytes_read":`...), e.BytesRead, 10)
		line = strconv.AppendUint(append(line, `,"bytes_written":`...), e.BytesWritten, 10)
		return append(line, '}')
	case GuardConnection:
		line = e.getAddress().AppendTo(append(line, `","client":"`...))
	case BridgeConnection:
		line = append(append(line, `","transport":"`...), e.Transport...)
	case Malformed:
		return line
	}
	return append(line, `"}`...)
}

// getAddress maps clients to addresses one to one, within workload.ListCountryPrefixes. One client in eight has an IPv6 address.
func (e *Event) getAddress() netip.Addr {
	const oddMultiplier = 0x9e3779b1
	octets := [16]byte{0x20, 0x01, 0x0d, 0xb8}
	binary.BigEndian.PutUint32(octets[12:], e.Client*oddMultiplier)
	if e.Country > 0 {
		octets[4] = e.Country
		octets[11] = octets[12]
		octets[12] = e.Country
	}
	address := netip.AddrFrom4([4]byte(octets[12:]))
	switch {
	case e.Client%8 == 0, e.Country > 0 && e.Client >= 1<<24:
		return netip.AddrFrom16(octets)
	case e.IsMapped:
		return netip.AddrFrom16(address.As16())
	}
	return address
}
