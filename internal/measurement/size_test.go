package measurement

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestMeasurementThatNoMessageCanCarryIsRefused(t *testing.T) {
	description := strings.Repeat("d", maxDescriptionBytes)
	text := []byte(DefaultTOML)
	for index := range MaxEncodedBytes / maxDescriptionBytes {
		text = fmt.Appendf(text, "[[ratio]]\nname = 'r%d'\nnumerator = 'exit_bytes'\ndenominator = 'exit_streams'\ndescription = '%s'\n", index, description)
	}
	_, err := Parse("m.toml", text)
	assert.RequireError(t, err, "bytes in every descriptor, more than the limit")
}
