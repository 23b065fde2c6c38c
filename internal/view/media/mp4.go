package media

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/abema/go-mp4"
)

const (
	// maxVideoSamples is 9 hours at 60 frames a second. ffmpeg allocates for each declared sample, and a few bytes can declare millions.
	maxVideoSamples = 2_000_000
	// maxBoxes bounds the boxes up to the end of the movie box. A file has a few dozen.
	maxBoxes = 10_000
	// A display matrix has nine numbers of 32 bits.
	matrixBytes = 36
)

// movieHeader is what the box moov of an MP4 says about its video tracks.
type movieHeader struct {
	sampleCount int64
	// matrixOffsets locates the display matrices of the movie and of its first video track in the file.
	matrixOffsets [2]int64
}

// readMovieHeader fails unless file is an MP4 with a video track. It decodes no box, so its memory does not depend on file.
func readMovieHeader(file *os.File) (movieHeader, error) {
	reader := movieReader{file: file}
	if err := reader.readBoxes("", 0, math.MaxInt64); err != nil {
		return movieHeader{}, err
	} else if slices.Contains(reader.header.matrixOffsets[:], 0) {
		return movieHeader{}, errors.New("the MP4 has no video track")
	}
	return reader.header, nil
}

type movieReader struct {
	file     *os.File
	boxCount int
	header   movieHeader
	track    trackHeader // The current one.
}

type trackHeader struct {
	isVideo                   bool
	sampleCount, matrixOffset int64
}

// readBoxes reads the children of the box at parentPath, which are between the offsets start and end. It stops after the movie box.
func (r *movieReader) readBoxes(parentPath string, start, end int64) error {
	for path := ""; end-start >= mp4.SmallHeaderSize && path != "/moov"; r.boxCount++ {
		if _, err := r.file.Seek(start, io.SeekStart); err != nil {
			return err
		}
		box, err := mp4.ReadBoxInfo(r.file)
		if err != nil {
			return err
		} else if r.boxCount > maxBoxes || box.Size < box.HeaderSize || box.Size > uint64(end-start) {
			return fmt.Errorf("box %d has an invalid size, or exceeds maxBoxes=%d", r.boxCount, maxBoxes)
		}
		path = parentPath + "/" + box.Type.String()
		if err := r.readBox(path, start+int64(box.HeaderSize), start+int64(box.Size)); err != nil {
			return err
		}
		start += int64(box.Size)
	}
	return nil
}

func (r *movieReader) readBox(path string, start, end int64) (err error) {
	var fields [12]byte
	if _, err := r.file.ReadAt(fields[:], start); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	extraTimeBytes := 12 * int64(min(fields[0], 1)) // In version 1 of mvhd and tkhd, three times before the matrix have 64 bits.
	switch path {
	case "/moov", "/moov/trak/mdia", "/moov/trak/mdia/minf", "/moov/trak/mdia/minf/stbl":
		err = r.readBoxes(path, start, end)
	case "/moov/trak":
		r.track = trackHeader{}
		if err = r.readBoxes(path, start, end); r.track.isVideo {
			r.header.sampleCount += r.track.sampleCount
			r.header.matrixOffsets[1] = cmp.Or(r.header.matrixOffsets[1], r.track.matrixOffset)
		}
	case "/moov/mvhd":
		r.header.matrixOffsets[0] = start + extraTimeBytes + 36
	case "/moov/trak/tkhd":
		r.track.matrixOffset = start + extraTimeBytes + 40
	case "/moov/trak/mdia/hdlr":
		r.track.isVideo = string(fields[8:]) == "vide"
	case "/moov/trak/mdia/minf/stbl/stsz", "/moov/trak/mdia/minf/stbl/stz2":
		r.track.sampleCount += int64(binary.BigEndian.Uint32(fields[8:]))
	}
	return err
}

// validateVideo needs no ffmpeg.
func validateVideo(blob hostedBlob, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if header, err := readMovieHeader(file); err != nil {
		return newContentError("InvalidMedia", "the blob %s is not an MP4 video", blob.CID)
	} else if header.sampleCount > maxVideoSamples {
		return newContentError("MediaTooLarge", "the video %s has %d frames, expected at most %d", blob.CID, header.sampleCount, maxVideoSamples)
	}
	return nil
}

// copyDisplayMatrices gives the MP4 at path the rotation and reflection of original, which the HLS muxer of ffmpeg 5 drops.
func copyDisplayMatrices(original *os.File, path string) error {
	stream, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	source, sourceErr := readMovieHeader(original)
	target, targetErr := readMovieHeader(stream)
	err = errors.Join(sourceErr, targetErr)
	for index, offset := range source.matrixOffsets {
		if err == nil {
			_, err = io.Copy(io.NewOffsetWriter(stream, target.matrixOffsets[index]), io.NewSectionReader(original, offset, matrixBytes))
		}
	}
	return errors.Join(err, stream.Close())
}
