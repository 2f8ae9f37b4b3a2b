package commandline

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
)

// PrintError writes err after prefix. An error can quote a file or a server, so each character that could
// control a terminal is escaped, except for newlines and tabs. An invalid byte becomes U+FFFD.
func PrintError(output io.Writer, prefix string, err error) {
	var text strings.Builder
	for _, character := range err.Error() {
		if unicode.IsGraphic(character) || character == '\n' || character == '\t' {
			text.WriteRune(character)
		} else {
			text.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	fmt.Fprintf(output, "%s: %s\n", prefix, &text)
}
