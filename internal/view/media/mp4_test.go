package media

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func encodeBox(name string, content ...[]byte) []byte {
	payload := slices.Concat(content...)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+len(payload))), []byte(name), payload)
}

func encodeTrack(handler string, sampleCount uint32) []byte {
	sizes := encodeBox("stsz", binary.BigEndian.AppendUint32(make([]byte, 8), sampleCount))
	return encodeBox("trak", encodeBox("tkhd", make([]byte, 84)), encodeBox("mdia", encodeBox("hdlr", make([]byte, 8), []byte(handler)), encodeBox("minf", encodeBox("stbl", sizes))))
}

func encodeMovie(tracks ...[]byte) []byte {
	return encodeBox("moov", encodeBox("mvhd", make([]byte, 100)), slices.Concat(tracks...))
}

func validateContent(t *testing.T, path string, content []byte) error {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return validateVideo(hostedBlob{}, path)
}

func TestVideoIsValidated(t *testing.T) {
	path, video := filepath.Join(t.TempDir(), "video"), encodeTrack("vide", maxVideoSamples)
	for index, test := range []struct {
		content       []byte
		expectedError string
	}{
		{slices.Concat(encodeBox("mdat"), encodeMovie(encodeTrack("soun", 1<<30), video), []byte("any trailer")), ""},
		{encodeMovie(video, video), "MediaTooLarge"},
		{encodeMovie(encodeTrack("soun", 1)), "InvalidMedia"},
		{append(bytes.Repeat(encodeBox("free"), 2*maxBoxes), encodeMovie(video)...), "InvalidMedia"},
		{bytes.Repeat([]byte("G\x40\x11\x10"), 188), "InvalidMedia"},
		{nil, "InvalidMedia"},
	} {
		if err := validateContent(t, path, test.content); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("case %d has error = %v, expected %q", index, err, test.expectedError)
		}
	}
}

func TestDamagedVideosAreAcceptedOrRefused(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "video"), rand.New(rand.NewPCG(1, 2))
	for range 500 {
		damaged := encodeMovie(encodeTrack("vide", 1))
		damaged[random.IntN(len(damaged))] = byte(random.Uint32() >> random.IntN(33))
		if err := validateContent(t, path, damaged[:len(damaged)-random.IntN(2)*random.IntN(len(damaged))]); err != nil && !isContentError(err) {
			t.Errorf("%x has error = %v", damaged, err)
		}
	}
}
