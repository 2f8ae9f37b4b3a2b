package wire

// StartTask calls task on a new goroutine with a grown stack.
func StartTask(task func()) {
	go func() {
		GrowStack()
		task()
	}()
}

// GrowStack makes the runtime enlarge a new goroutine's stack once, while it has few frames to adjust, instead of
// twice deep inside TLS or CBOR.
//
//go:noinline
func GrowStack() byte {
	var frame [6 << 10]byte
	return readFirst(frame[:])
}

//go:noinline
func readFirst(data []byte) byte { return data[0] }
