package jsondeflate

import (
	"os"
	"path/filepath"
	"testing"
)

// BenchmarkCorpus compresses the responses in the files that match the environment variable RESPONSES.
func BenchmarkCorpus(b *testing.B) {
	paths, _ := filepath.Glob(os.Getenv("RESPONSES"))
	if len(paths) == 0 {
		b.Skip("RESPONSES matches no file")
	}
	var pages [][]byte
	for _, path := range paths {
		page, err := os.ReadFile(path)
		if err != nil {
			b.Fatal(err)
		}
		pages = append(pages, page)
	}
	for name, encode := range listEncoders() {
		b.Run(name, func(b *testing.B) {
			input, output := make([]byte, 0, 4<<20), []byte(nil)
			var inputBytes, outputBytes int
			for index := 0; b.Loop(); index++ {
				input = append(input[:0], pages[index%len(pages)]...) // A response has just been written, too.
				output = encode(output[:0], input)
				inputBytes, outputBytes = inputBytes+len(input), outputBytes+len(output)
			}
			b.ReportMetric(float64(inputBytes/b.N), "input-B")
			b.ReportMetric(float64(outputBytes/b.N), "output-B")
		})
	}
}

func listEncoders() map[string]func(dst, input []byte) []byte {
	return map[string]func(dst, input []byte) []byte{"JSON": AppendBlocks, "Portable": func(dst, input []byte) []byte { return AppendBlocks(dst, input[:len(input):len(input)]) }, "Library": newLibraryEncoder(), "Copy": func(dst, _ []byte) []byte { return dst }}
}
