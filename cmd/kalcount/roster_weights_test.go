package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/roster"
)

// requireWeights compares the listed and unlisted weights of all relays, of the guards and of the exits in roster.csv.
func requireWeights(t *testing.T, expected string) {
	t.Helper()
	loaded, err := roster.Load("roster.csv")
	assert.RequireNoError(t, err)
	var sums []string
	for _, role := range []roster.Role{roster.Common, roster.Guard, roster.Exit} {
		listed, unlisted := loaded.SumWeights(role)
		if loaded.UnlistedWeights == nil {
			sums = append(sums, fmt.Sprint(listed, "+?"))
		} else {
			sums = append(sums, fmt.Sprint(listed, "+", unlisted))
		}
	}
	if actual := strings.Join(sums, " "); actual != expected {
		t.Fatalf("weights are %s, expected %s in:\n%s", actual, expected, configtest.ReadFile(t, "roster.csv"))
	}
}

func importWeights(t *testing.T, flags, text string) string {
	t.Helper()
	configtest.WriteFile(t, "weights.csv", text)
	output, err := runCommandLine(t, "roster weights --roster roster.csv weights.csv "+flags, "")
	assert.RequireNoError(t, err)
	return output
}

func TestRosterEditsCountEachWeightOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	const listing = "name,weight\nrelay-0,10\nrelay-1,20\nrelay-2,70\n"
	requireCommandLine(t, "roster add --roster roster.csv", formatRosterLine(0)+"\n"+formatRosterLine(1))
	exitLine := strings.Replace(formatRosterLine(2), "guard ", "", 1)
	requireCommandLine(t, "roster add --roster roster.csv", exitLine)
	requireWeights(t, "3+? 2+? 3+?")
	importWeights(t, "", listing)
	requireWeights(t, "100+0 30+0 100+0")
	requireCommandLine(t, "roster remove --roster roster.csv relay-2", "")
	requireWeights(t, "30+70 30+0 30+70")
	for range 2 {
		assert.ExpectText(t, importWeights(t, "", listing), "outside it 70.0% of weight, 70.0% of exit_weight;")
		requireWeights(t, "30+70 30+0 30+70")
	}
	requireCommandLine(t, "keygen --output a.key", "")
	requireCommandLine(t, "roster sign --roster roster.csv --key a.key --output roster.csv", "")
	requireWeights(t, "30+70 30+0 30+70")
	for range 2 {
		requireCommandLine(t, "roster add --roster roster.csv", exitLine)
		requireWeights(t, "100+0 30+0 100+0")
	}

	assert.ExpectText(t, importWeights(t, "", listing+"other,50\n"), `needs the column "roles" for "other"`)
	requireWeights(t, "100+? 30+? 100+?")
	// relay-2 has become a guard, whose events it does not count.
	const flagged = "name,weight,flags\nrelay-0,10,\nrelay-1,20,\nrelay-2,70,Guard\nother,50,Exit Fast\nmiddle,5,\n"
	importWeights(t, "--column roles=flags", flagged)
	requireWeights(t, "100+55 30+70 100+50")
	requireCommandLine(t, "roster add --roster roster.csv", formatRosterLine(3))
	requireWeights(t, "120+35 50+50 120+30")
	importWeights(t, "--column roles=flags --partial", flagged)
	requireWeights(t, "120+? 50+? 120+?")
}

func TestImportRecordsTheRelaysWithoutAKey(t *testing.T) {
	t.Chdir(t.TempDir())
	configtest.WriteFile(t, "listing.csv", "name,public_key,operator,roles,weight,guard_probability\n"+
		formatRosterLine(0)+",10,0.25\n"+formatRosterLine(1)+",30,0\nUnnamed,,,Guard,40,0.75\nUnnamed,,,Exit,20,0\n")
	const line = "roster import --output roster.csv --column guard_weight=guard_probability listing.csv"
	requireCommandLine(t, line+" --partial", "")
	requireWeights(t, "40+? 25+? 40+?")
	requireCommandLine(t, line, "")
	requireWeights(t, "40+60 25+75 40+20")

	text := configtest.ReadFile(t, "roster.csv")
	configtest.WriteFile(t, "roster.csv", strings.NewReplacer("operator-1", "alice", "\n", ";;\r\n", ",", ";").Replace(text))
	requireWeights(t, "40+60 25+75 40+20")
	configtest.WriteFile(t, "roster.csv", text+formatRosterLine(2)+",5,6\n")
	requireWeights(t, "45+? 31+? 45+?")
	withoutLastRow, _, _ := strings.Cut(text, "relay-1")
	configtest.WriteFile(t, "roster.csv", withoutLastRow)
	requireWeights(t, "10+? 25+? 10+?")
}
