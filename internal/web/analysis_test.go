package web

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/results"
)

func TestManualsRExampleRefusesAFailedDownload(t *testing.T) {
	executable, err := exec.LookPath("Rscript")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI is true, so the test of the R example is required: %v", err)
	} else if err != nil {
		t.Skip("Rscript is not on PATH: install it to test the manual's example")
	}
	manual, err := os.ReadFile("../../docs/analysis.md")
	assert.RequireNoError(t, err)
	example := regexp.MustCompile("(?s)```r\nurl <- .*?\n(.*?)```").FindSubmatch(manual)
	if example == nil {
		t.Fatal("docs/analysis.md has no R example that starts with its url")
	}
	cells := map[string]string{"start": "2027-01-01T00:00:00Z", "bin": "de", "value": "1230", "implausible": "false"}
	row := regexp.MustCompile(`\w+`).ReplaceAllStringFunc(results.CSVHeader, func(column string) string { return cells[column] })
	// read.csv takes the number of columns from the first five lines.
	body := results.CSVHeader + strings.Repeat(row, 10)
	runExample := func(content string) (string, error) {
		directory := t.TempDir()
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "saved.csv"), []byte(content), 0o600))
		command := exec.Command(executable, "-e", "url <- 'saved.csv'\n"+string(example[1]))
		command.Dir = directory
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := runExample(body)
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "2027-01-01T00:00:00Z 1230")
	if output, err := runExample(body + incompleteMark); err == nil {
		t.Errorf("the example prints %q for an incomplete download, expected an error", output)
	}
}
