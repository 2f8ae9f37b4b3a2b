package main

import "testing"

func TestUnreadBytesOfAnIdleReadersPipeAreUnsentInput(t *testing.T) {
	reader, writer := createPipe(t)
	progress := batchProgress{isIdle: true, pipe: reader}
	if _, err := writer.WriteString("{}\n"); err != nil || !progress.stopReading() || progress.waitForBytes(reader) {
		t.Errorf("error is %v, expected unsent input and a stopped reader", err)
	}
}
