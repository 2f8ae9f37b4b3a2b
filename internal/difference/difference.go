// Package difference describes measurements, rosters and generations, and their changes, to the operator who approves them.
package difference

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/roster"
)

// A value of more than maxValueBytes is shown as maxListedCount of its elements, and compared by element.
const maxValueBytes, maxListedCount = 2048, 20

// properties maps the name of each item in a file to the values of its keys.
type properties map[string]map[string]any

// Writer receives the differences between two files.
type Writer struct {
	io.Writer
	// IsComplete disables the summary of rosters and the abbreviation of values.
	IsComplete bool
}

// writeDifferences writes one line per added item (+), removed item (-) and changed key (~).
func (w Writer) writeDifferences(before, after properties) {
	for _, name := range listKeys(before, after) {
		switch oldItem, newItem := before[name], after[name]; {
		case oldItem == nil:
			fmt.Fprintf(w, "+ %s:%s\n", name, w.formatItem(newItem))
		case newItem == nil:
			fmt.Fprintf(w, "- %s:%s\n", name, w.formatItem(oldItem))
		case formatValue(oldItem) != formatValue(newItem):
			for _, key := range listKeys(oldItem, newItem) {
				if change := w.formatChange(oldItem[key], newItem[key]); change != "" {
					fmt.Fprintf(w, "~ %s: %s %s\n", name, key, change)
				}
			}
		}
	}
}

// formatChange returns "" for equal values.
func (w Writer) formatChange(before, after any) string {
	oldText := formatValue(before)
	newText := formatValue(after)
	if oldText == newText {
		return ""
	} else if w.IsComplete || max(len(oldText), len(newText)) <= maxValueBytes {
		return oldText + " -> " + newText
	}
	subtract := func(a, b any) []string {
		subtracted := slices.Sorted(slices.Values(listElements("", b)))
		return slices.DeleteFunc(listElements("", a), func(element string) bool {
			_, isFound := slices.BinarySearch(subtracted, element)
			return isFound
		})
	}
	return "loses " + abbreviateList(subtract(before, after)) + "; gains " + abbreviateList(subtract(after, before))
}

// listElements returns each scalar in a TOML value, after its keys and the numbers of its tables in arrays.
func listElements(prefix string, value any) (elements []string) {
	switch value := value.(type) {
	case nil:
	case map[string]any:
		for _, key := range listKeys(value, nil) {
			elements = append(elements, listElements(prefix+key+" ", value[key])...)
		}
	case []any:
		for index, element := range value {
			if _, isTable := element.(map[string]any); isTable {
				element = map[string]any{fmt.Sprint(index + 1): element}
			}
			elements = append(elements, listElements(prefix, element)...)
		}
	default:
		return []string{prefix + formatValue(value)}
	}
	return elements
}

func abbreviateList(elements []string) string {
	count := FormatCount(len(elements), "item")
	if len(elements) > maxListedCount {
		elements = append(elements[:maxListedCount], "...")
	}
	return strings.TrimSuffix(count+": "+strings.Join(elements, ", "), ": ")
}

func listKeys[Value any](a, b map[string]Value) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys)
}

func compareKeys(a, b string) int {
	if a == b {
		return 0
	}
	return cmp.Or(roster.CompareNames(a, b), cmp.Compare(a, b))
}

func (w Writer) formatItem(item map[string]any) (text string) {
	for _, key := range listKeys(item, nil) {
		value := formatValue(item[key])
		if !w.IsComplete && len(value) > maxValueBytes {
			value = "(" + abbreviateList(listElements("", item[key])) + ")"
		}
		text += " " + key + "=" + value
	}
	return text
}

// formatValue uses JSON, which keeps different values distinct and escapes control characters.
func formatValue(value any) string {
	if value == nil {
		return "(unset)"
	}
	text, _ := json.Marshal(value)
	return string(text)
}
