package event

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
)

// generateLines returns enough different events that the branch predictor cannot learn their order.
func generateLines(generate func(random *rand.Rand) string) [][]byte {
	random := rand.New(rand.NewPCG(1, 2))
	lines := make([][]byte, 1<<14)
	for index := range lines {
		lines[index] = []byte(generate(random))
	}
	return lines
}

func generateStream(random *rand.Rand) string {
	port := []int{443, 443, 80, random.IntN(1024), random.IntN(65536)}[random.IntN(5)]
	return fmt.Sprintf(`{"type":"exit_stream","port":%d,"bytes_read":%d,"bytes_written":%d}`,
		port, random.IntN(16<<random.IntN(20)), random.IntN(16<<random.IntN(12)))
}

func generateConnection(random *rand.Rand) string {
	return fmt.Sprintf(`{"type":"guard_connection","client":"10.%d.%d.%d"}`, random.IntN(256), random.IntN(256), random.IntN(256))
}

func generateCircuit(*rand.Rand) string { return `{"type":"guard_circuit"}` }

// generateMixed follows the expected totals of the default measurement.
func generateMixed(random *rand.Rand) string {
	switch percentile := random.IntN(100); {
	case percentile < 53:
		return generateStream(random)
	case percentile < 96:
		return generateCircuit(random)
	}
	return generateConnection(random)
}

func BenchmarkCountEvent(b *testing.B) {
	for _, workload := range []struct {
		name     string
		generate func(*rand.Rand) string
	}{{"stream", generateStream}, {"connection", generateConnection}, {"circuit", generateCircuit}, {"mixed", generateMixed}} {
		b.Run(workload.name, func(b *testing.B) {
			lines := generateLines(workload.generate)
			state := newTestState(measurement.NewDefault())
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if err := state.countEvent(lines[index&(len(lines)-1)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkMatchLargeList draws its events uniformly from the list, so that the caches help least.
func BenchmarkMatchLargeList(b *testing.B) {
	// Multiplication by an odd number scatters the indexes without a collision.
	scatter := func(index int) (byte, byte, byte) {
		return byte(index * 0x9e3779 >> 16), byte(index * 0x9e3779 >> 8), byte(index * 0x9e3779)
	}
	for _, workload := range []struct {
		name, match string
		itemCount   int
		generate    func(index int) (item, value string)
	}{
		{"suffixes", "suffix", 10_000, func(index int) (string, string) {
			return fmt.Sprintf("site%d.example", index), fmt.Sprintf("static.www.site%d.example", index+index%2*10_000)
		}},
		{"ipv4", "cidr", 500_000, func(index int) (string, string) {
			first, second, third := scatter(index)
			address := netip.AddrFrom4([4]byte{first, second, third})
			return address.String() + "/24", address.Next().String()
		}},
		{"ipv6", "cidr", 500_000, func(index int) (string, string) {
			first, second, third := scatter(index)
			prefix := fmt.Sprintf("20%02x:%x:%x", first, second, third)
			return prefix + "::/48", prefix + ":1a2b:3c4d:5e6f:7a8b:9c0d"
		}},
	} {
		b.Run(workload.name, func(b *testing.B) {
			var text strings.Builder
			fmt.Fprintf(&text, "%s[[statistic]]\nname = 'n'\nevent = 'e'\nuser_bound = 1\ngroup_by = 'v'\nmatch = %q\n", privacyTable, workload.match)
			for class := range 250 {
				fmt.Fprintf(&text, "classes.c%d = [", class)
				for index := class; index < workload.itemCount; index += 250 {
					item, _ := workload.generate(index)
					fmt.Fprintf(&text, "%q,", item)
				}
				text.WriteString("]\n")
			}
			lines := make([][]byte, 1<<19)
			for index := range lines {
				_, value := workload.generate(rand.IntN(workload.itemCount))
				lines[index] = fmt.Appendf(nil, `{"type":"e","v":%q}`, value)
			}
			state := newTestState(parseMeasurement(b, text.String()))
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if err := state.countEvent(lines[index&(len(lines)-1)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkPrepareRound is a relay's work on the measurement in one descriptor.
func BenchmarkPrepareRound(b *testing.B) {
	state := newTestState(measurement.NewDefault())
	encoded := codec.Encode(state.measurement)
	b.ReportAllocs()
	for b.Loop() {
		var decoded measurement.Measurement
		if err := codec.DecodeCanonical(encoded, &decoded); err != nil {
			b.Fatal(err)
		}
		if err := decoded.Validate(); err != nil {
			b.Fatal(err)
		}
		NewClassifier(&decoded, state.sketches, measurement.AllRoles)
	}
	b.ReportMetric(float64(len(encoded)), "encoded-bytes")
}

// BenchmarkReadStream compares only the reading of fields: see journal/event-scanner.md.
func BenchmarkReadStream(b *testing.B) {
	lines := generateLines(generateStream)
	fields := &newTestState(measurement.NewDefault()).classifier.fields
	b.Run("scanner", func(b *testing.B) {
		b.ReportAllocs()
		for index := 0; b.Loop(); index++ {
			var values [16]fieldValue
			if offset := scanObject(lines[index&(len(lines)-1)], 0, fields, values[:]); offset < 0 {
				b.Fatalf("invalid JSON at offset %d", ^offset)
			}
		}
	})
	b.Run("encoding-json", func(b *testing.B) {
		b.ReportAllocs()
		for index := 0; b.Loop(); index++ {
			var values map[string]any
			if err := json.Unmarshal(lines[index&(len(lines)-1)], &values); err != nil {
				b.Fatal(err)
			}
		}
	})
}
