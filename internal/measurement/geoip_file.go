package measurement

import (
	"cmp"
	"fmt"
	"math/big"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/textfile"
)

const (
	unknownCountry = "??"
	// maxGeoIPCellCount includes the cell after the country, which can make a line ambiguous.
	maxGeoIPCellCount = 4
)

var (
	// unknownCodes are the spellings of unknownCountry in common databases.
	unknownCodes       = []string{unknownCountry, "zz", "-", ""}
	countryPattern     = regexp.MustCompile(`^[a-z][a-z0-9]$`)
	continentCodes     = []string{"af", "an", "as", "eu", "na", "oc", "sa"}
	addressCellPattern = regexp.MustCompile(`^[\d#]|:`)
	// errorCellPattern matches a row whose first cell is a spreadsheet's error, such as #DIV/0!, and which is thus no comment.
	errorCellPattern = regexp.MustCompile(`^#[\pL¡¿#][\pL/0#]*[!?]?[,;\t]"?([#\d]|[[:xdigit:]]*:)`)
)

// geoIPRows holds the lines of GeoIP files by their addresses.
type geoIPRows map[addresstable.Range]geoIPRow

type geoIPRow struct {
	country, path string
	lineNumber    int
}

func (r geoIPRow) formatPosition() string { return fmt.Sprintf("%s:%d", r.path, r.lineNumber) }

// readFile adds the lines of a file. Leading lines without anything like an address are headings.
func (rows geoIPRows) readFile(path string) error {
	text, err := textfile.Read(path, MaxFileBytes)
	if err != nil {
		return err
	}
	row := geoIPRow{path: path}
	hasRow, hasCountry := false, false
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))) {
		row.lineNumber++
		line = strings.TrimSpace(line)
		isComment := strings.HasPrefix(line, "#") && !errorCellPattern.MatchString(line)
		cells := splitGeoIPLine(line)
		isHeading := !hasRow && !slices.ContainsFunc(cells, addressCellPattern.MatchString)
		if isComment || isHeading || strings.Trim(line, "\",; \t") == "" {
			continue
		}
		if strings.Contains(line, "\t\t") {
			return fmt.Errorf("%s: adjacent tabs may align two cells or enclose an empty one: separate the cells by commas", row.formatPosition())
		}
		var addresses addresstable.Range
		if addresses, row.country, err = parseGeoIPCells(cells); err != nil {
			return fmt.Errorf("%s: %w", row.formatPosition(), err)
		}
		if other, isListed := rows[addresses]; isListed && other.country != row.country {
			return fmt.Errorf("%s: %s is listed twice, in %s and %s (see %s)", row.formatPosition(), addresses, row.country, other.country, other.formatPosition())
		}
		if rows[addresses] = row; len(rows) > addresstable.MaxRangeCount {
			return fmt.Errorf("%s: more address ranges than the limit of %d", path, addresstable.MaxRangeCount)
		}
		hasRow, hasCountry = true, hasCountry || row.country != unknownCountry
	}
	if !hasCountry {
		return fmt.Errorf("%s: no line LOW,HIGH,CC gives addresses a country", path)
	}
	return nil
}

// splitGeoIPLine returns the first cells of line, without quotes. Spaces, with at most one comma or semicolon, separate them.
// A "#" after a cell starts a comment.
func splitGeoIPLine(line string) (cells []string) {
	for len(cells) < maxGeoIPCellCount {
		line = strings.TrimLeft(line, "\" \t")
		length := len(line)
		if index := strings.IndexAny(strings.TrimPrefix(line, "#"), "\",; \t#"); index >= 0 {
			length = index + len(line) - len(strings.TrimPrefix(line, "#"))
		}
		cells = append(cells, line[:length])
		if line = strings.TrimLeft(line[length:], "\" \t"); line == "" || line[0] == '#' {
			break
		}
		if line[0] == ',' || line[0] == ';' {
			line = line[1:]
		}
	}
	return cells
}

func parseGeoIPCells(cells []string) (addresses addresstable.Range, country string, err error) {
	if len(cells) < 3 {
		return addresses, "", fmt.Errorf("the line has %d cells, expected LOW,HIGH,CC", len(cells))
	}
	// The first line of a file of IPv6 integers starts at 0.
	high, highErr := parseGeoIPAddress(cells[1], false)
	low, lowErr := parseGeoIPAddress(cells[0], high.Is6() && !strings.Contains(cells[1], ":"))
	if err := cmp.Or(lowErr, highErr); err != nil {
		return addresses, "", err
	}
	switch country = strings.ToLower(cells[2]); {
	case slices.Contains(unknownCodes, country):
		country = unknownCountry
	case !countryPattern.MatchString(country):
		return addresses, "", fmt.Errorf(`%.40q is not a country code of two characters, or "??"`, cells[2])
	case slices.Contains(continentCodes, country) && len(cells) > 3 && cells[3] != cells[2] && countryPattern.MatchString(strings.ToLower(cells[3])):
		return addresses, "", fmt.Errorf("cells 3 and 4 both look like a country code, and %q may be a continent: remove one of those columns", cells[2])
	}
	addresses, err = addresstable.NewRange(low, high)
	return addresses, country, err
}

// parseGeoIPAddress reads an integer below 2^32 as IPv4, unless isIPv6 is set. No database has an address from there to 2^47.
func parseGeoIPAddress(text string, isIPv6 bool) (netip.Addr, error) {
	const maxDigitCount, minIPv6BitCount = 39, 48
	if strings.ContainsAny(text, ".:") {
		if address, err := netip.ParseAddr(text); err == nil {
			return address, nil
		}
	} else if len(text) <= maxDigitCount {
		switch integer, isInteger := new(big.Int).SetString(text, 10); {
		case !isInteger || integer.Sign() < 0 || integer.BitLen() > 128:
		case isIPv6 || integer.BitLen() >= minIPv6BitCount:
			return netip.AddrFrom16([16]byte(integer.FillBytes(make([]byte, 16)))), nil
		case integer.BitLen() <= 32:
			return netip.AddrFrom4([4]byte(integer.FillBytes(make([]byte, 4)))), nil
		}
	}
	return netip.Addr{}, fmt.Errorf("%.60q is neither an IP address, an integer below 2^32 nor an IPv6 address as an integer", text)
}
