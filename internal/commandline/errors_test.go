package commandline

import (
	"errors"
	"strings"
	"testing"
)

func TestPrintedErrorCannotControlATerminal(t *testing.T) {
	var output strings.Builder
	PrintError(&output, "kalcount", errors.New("\x1bc\r\u009b8m\x9b\u202e caf\u00e9 \"a\"\n\tnext"))
	if expected := `kalcount: \x1bc\r\u009b8m` + "\ufffd" + `\u202e` + " caf\u00e9 \"a\"\n\tnext\n"; output.String() != expected {
		t.Errorf("output is %q, expected %q", &output, expected)
	}
}
