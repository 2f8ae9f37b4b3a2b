package config

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/textfile"
)

const maxNameBytes = 128

var addressPattern = regexp.MustCompile(`^[][\w.:%-]+$`)

// networkFile has the first generation at its top level.
type networkFile struct {
	generationTable
	Successors []generationTable `toml:"successor,omitempty"`
}

type generationTable struct {
	Name string `toml:"name,omitempty"`
	// Start is a string, or a TOML date or time.
	Start   any                  `toml:"start,omitempty"`
	Moved   []identity.PublicKey `toml:"moved,omitempty"`
	Tally   collectorTable       `toml:"tally"`
	Keepers []collectorTable     `toml:"keeper"`
	// Endorsements maps the names of the preceding generation's collectors to signatures in hexadecimal.
	Endorsements map[string]string `toml:"endorsements,omitempty"`
}

type collectorTable struct {
	Name      string             `toml:"name"`
	Address   string             `toml:"address,omitempty"`
	Addresses []string           `toml:"addresses,omitempty"`
	PublicKey identity.PublicKey `toml:"public_key"`
}

func newCollectorTable(collector network.Collector) collectorTable {
	if len(collector.OtherAddresses) > 0 {
		return collectorTable{Name: collector.Name, Addresses: collector.ListAddresses(), PublicKey: collector.PublicKey}
	}
	return collectorTable{Name: collector.Name, Address: collector.Address, PublicKey: collector.PublicKey}
}

// buildCollector reads address and addresses as one list, in that order.
func (t collectorTable) buildCollector() network.Collector {
	collector := network.Collector{Name: t.Name, Address: t.Address, PublicKey: t.PublicKey}
	for _, address := range t.Addresses {
		if collector.Address == "" {
			collector.Address = address
		} else {
			collector.OtherAddresses = append(collector.OtherAddresses, address)
		}
	}
	return collector
}

// composedMark lets a reader undo an editor's decomposition of accents, which would change the digests. Without it the names
// keep their bytes, because v0.2.0 accepted both forms.
const composedMark = "# Keep this line: names are in Unicode normalization form C."

// LoadNetwork reads a network file. It does not verify endorsements: the operator who installs a file trusts it.
func LoadNetwork(path string) (network.Generations, error) {
	text, err := textfile.Read(path, textfile.MaxTOMLBytes)
	if err != nil {
		return nil, err
	}
	return ParseNetwork(path, text)
}

// ParseNetwork is LoadNetwork for the text of the file at path.
func ParseNetwork(path string, text []byte) (network.Generations, error) {
	if bytes.Contains(text, []byte(composedMark)) {
		text = norm.NFC.Bytes(text)
	}
	var file networkFile
	if err := textfile.ParseTOML(path, text, &file); err != nil {
		return nil, err
	}
	first, err := file.buildGeneration(nil)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	generations := network.Generations{first}
	for index, table := range file.Successors {
		successor, err := table.buildGeneration(generations.GetLatest())
		if err == nil {
			generations, err = generations.Append(successor)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: successor %d: %w", path, index+1, err)
		}
	}
	return generations, nil
}

func (t *generationTable) buildGeneration(previous *network.Generation) (*network.Generation, error) {
	generation := &network.Generation{Name: t.Name, Moved: t.Moved, Tally: t.Tally.buildCollector()}
	for _, keeper := range t.Keepers {
		generation.Keepers = append(generation.Keepers, keeper.buildCollector())
	}
	if t.Start != nil || previous != nil {
		start, err := parseStart(t.Start)
		if err != nil {
			return nil, err
		}
		generation.Start = start.Unix()
	}
	var endorsers []network.Collector
	if previous != nil {
		generation.Name = cmp.Or(t.Name, previous.Name)
		generation.Previous = previous.ComputeDigest()
		endorsers = previous.ListCollectors()
		generation.Endorsements = make([][]byte, len(endorsers))
	}
	for name, text := range t.Endorsements {
		index := slices.IndexFunc(endorsers, func(endorser network.Collector) bool { return endorser.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("endorsements: %.80q is not a collector of the preceding generation", name)
		}
		signature, err := hex.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("endorsements: signature of %q: %w", name, err)
		}
		generation.Endorsements[index] = signature
	}
	return generation, ValidateGeneration(generation)
}

// parseStart accepts an RFC 3339 time in whole seconds, or a date, which means 00:00 UTC.
func parseStart(value any) (time.Time, error) {
	text := fmt.Sprint(value)
	if instant, isTime := value.(time.Time); isTime {
		text = instant.Format(time.RFC3339Nano)
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if start, err := time.Parse(layout, strings.Replace(strings.ToUpper(text), " ", "T", 1)); err == nil && start.Nanosecond() == 0 {
			return start, nil
		}
	}
	return time.Time{}, errors.New(`start is missing or is not a time such as "2027-01-06T00:00:00Z" or a date such as "2027-01-06"`)
}

// ValidateGeneration adds the rules for names and addresses in a file to Generation.Validate.
func ValidateGeneration(generation *network.Generation) error {
	if err := textfile.ValidateName(generation.Name, maxNameBytes); err != nil {
		return fmt.Errorf("name %w", err)
	}
	if generation.Tally.Name == "" && generation.Tally.PublicKey == (identity.PublicKey{}) {
		return errors.New("tally is missing")
	}
	if err := generation.Validate(); err != nil {
		return err
	}
	for _, key := range generation.Moved {
		if !generation.HasCollector(key) {
			return fmt.Errorf("moved lists %s, which is the public_key of no collector of the generation", key)
		}
	}
	for _, keeper := range generation.Keepers {
		if count := len(keeper.ListAddresses()); count > Keeper.GetMaxNodeCount() {
			return fmt.Errorf("keeper %.80q has %d addresses, expected at most %d", keeper.Name, count, Keeper.GetMaxNodeCount())
		}
	}
	for _, collector := range generation.ListCollectors() {
		if err := ValidateCollector(collector); err != nil {
			return err
		}
	}
	return nil
}

// ValidateCollector checks the name and the address of a collector.
func ValidateCollector(collector network.Collector) error {
	if err := textfile.ValidateName(collector.Name, maxNameBytes); err != nil {
		return fmt.Errorf("collector name %w", err)
	}
	for _, address := range collector.ListAddresses() {
		if _, err := parseAddress(address); err != nil {
			return fmt.Errorf("address of %q %w", collector.Name, err)
		}
	}
	if err := network.ValidateAddresses(collector.ListAddresses()); err != nil {
		return fmt.Errorf("addresses of %q: %w", collector.Name, err)
	}
	return nil
}

// ValidateNewAddresses refuses an address to which no other host can connect, such as one that is meant for a listener.
// It applies to a command's input only: an installed file that has one must still load.
func ValidateNewAddresses(addresses ...string) error {
	for _, address := range addresses {
		if _, err := parseAddress(address); err != nil {
			return fmt.Errorf("address %w", err)
		}
		host, port, _ := net.SplitHostPort(address)
		ip, ipErr := netip.ParseAddr(host)
		isWildcard := ipErr == nil && (ip.Unmap().WithZone("").IsUnspecified() || ip.IsMulticast())
		switch {
		case strings.Trim(port, "0") == "":
			return fmt.Errorf("address %.80q has port 0, expected 1 to 65535", address)
		case host == "" || isWildcard:
			return fmt.Errorf("address %.80q names no host, expected one at which other nodes reach this one: give a wildcard to --listen", address)
		case !addressPattern.MatchString(address) || ipErr != nil && strings.ContainsAny(host, ":%"):
			return fmt.Errorf("address %+.80q is invalid, expected an IP address or a DNS name in ASCII, and a port", address)
		}
	}
	return nil
}

// EncodeNetwork returns the text of a network file that LoadNetwork reads as generations.
func EncodeNetwork(generations network.Generations) ([]byte, error) {
	var tables []generationTable
	for index, generation := range generations {
		if err := ValidateGeneration(generation); err != nil {
			return nil, err
		}
		table := generationTable{
			Name: generation.Name, Moved: generation.Moved, Tally: newCollectorTable(generation.Tally), Endorsements: map[string]string{},
		}
		if generation.Start != 0 {
			table.Start = generation.FormatStart()
		}
		for _, keeper := range generation.Keepers {
			table.Keepers = append(table.Keepers, newCollectorTable(keeper))
		}
		for endorserIndex, signature := range generation.Endorsements {
			if index > 0 && len(signature) > 0 {
				table.Endorsements[generations[index-1].ListCollectors()[endorserIndex].Name] = hex.EncodeToString(signature)
			}
		}
		tables = append(tables, table)
	}
	text, err := toml.Marshal(networkFile{tables[0], tables[1:]})
	if norm.NFC.IsNormal(text) && !norm.NFD.IsNormal(text) {
		text = append([]byte(composedMark+"\n"), text...)
	}
	if err == nil {
		_, err = ParseNetwork("network.toml", text)
	}
	return text, err
}
