package roster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestUnlistedEntriesAreBounded(t *testing.T) {
	const rowCount = 8
	text := []byte("name,public_key,operator,roles,kalcount_unlisted\n")
	for index := range rowCount {
		text = fmt.Appendf(text, "r%d,%064x,o,,%s\n", index, index+1, strings.Repeat("x"+entrySeparator, maxUnlistedEntryCount/(rowCount-1)))
	}
	_, err := Parse("r.csv", text)
	assert.RequireError(t, err, "has more than the limit of")
}
