package sourcehost

import (
	"net"
	"sync"

	"github.com/kalvane/kalcount/internal/tick"
)

// replayedTickCount is the number of acknowledged ticks that a replay sends again.
const replayedTickCount = 5

// replayer makes one run of a source send ticks again that the relay has acknowledged.
type replayer struct {
	mutex      sync.Mutex
	lines      map[int64][]byte
	connection net.Conn
	// replayed is non-nil while a replay is due, and is closed once it has been written.
	replayed chan struct{}
}

func newReplayer() *replayer { return &replayer{lines: map[int64][]byte{}} }

func (r *replayer) addEvent(eventTick int64, line []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lines[eventTick] = append(append(r.lines[eventTick], line...), '\n')
}

// replayTicks ends the connection, and returns once a later one has carried the old ticks.
func (r *replayer) replayTicks() {
	r.mutex.Lock()
	if r.replayed == nil {
		r.replayed = make(chan struct{})
	}
	replayed := r.replayed
	if r.connection != nil {
		r.connection.Close()
	}
	r.mutex.Unlock()
	<-replayed
}

func (r *replayer) wrapConnection(inner net.Conn) net.Conn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connection = inner
	return &replayConnection{Conn: inner, replayer: r, isDue: r.replayed != nil}
}

// replayConnection relies on the client writing hello alone, and nothing more until the relay's welcome.
type replayConnection struct {
	net.Conn
	replayer *replayer
	isDue    bool
	// oldTicks holds the lines to insert after the welcome. It is nil before hello.
	oldTicks []byte
}

func (c *replayConnection) Write(data []byte) (int, error) {
	if !c.isDue {
		return c.Conn.Write(data)
	}
	if c.oldTicks == nil {
		_, err := c.Conn.Write(c.rewindHello(data))
		return len(data), err
	}
	c.isDue = false
	if _, err := c.Conn.Write(append(c.oldTicks, data...)); err != nil {
		return 0, err
	}
	c.replayer.mutex.Lock()
	defer c.replayer.mutex.Unlock()
	close(c.replayer.replayed)
	c.replayer.replayed = nil
	return len(data), nil
}

// rewindHello sets c.oldTicks and returns a hello that declares those ticks unacknowledged.
func (c *replayConnection) rewindHello(line []byte) []byte {
	message, _ := tick.Parse(line)
	hello := message.(tick.Hello)
	first := max(hello.Acknowledged-replayedTickCount+1, hello.Start)
	c.oldTicks = []byte{}
	c.replayer.mutex.Lock()
	defer c.replayer.mutex.Unlock()
	for old := first; old <= hello.Acknowledged; old++ {
		c.oldTicks = append(tick.Append(c.oldTicks, tick.Begin(old)), c.replayer.lines[old]...)
		c.oldTicks = tick.Append(c.oldTicks, tick.End(old))
	}
	hello.Acknowledged = first - 1
	return tick.Append(nil, hello)
}
