package system

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestBlockedLogReaderDelaysTheNodeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeReader, pipeWriter := io.Pipe()
		writer := &logWriter{output: pipeWriter}
		startTime := time.Now()
		for index := range 100 {
			fmt.Fprintln(writer, "entry", index)
		}
		if elapsed := time.Since(startTime); elapsed != logWriteTimeout {
			t.Errorf("100 writes took %s, expected %s", elapsed, logWriteTimeout)
		}
		lines := bufio.NewScanner(pipeReader)
		lines.Scan()
		assert.ExpectText(t, lines.Text(), "entry 0")
		synctest.Wait()
		fmt.Fprintln(writer, "last entry")
		for _, expected := range []string{"count=99", "last entry"} {
			lines.Scan()
			assert.ExpectText(t, lines.Text(), expected)
		}
	})
}
