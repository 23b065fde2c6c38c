package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Writer appends events to a history file. A nil *Writer discards them.
type Writer struct {
	mutex      sync.Mutex // Protects the fields below.
	file       *os.File
	compressor *zstd.Encoder
	err        error // The first failure; later events are discarded.
}

// Create creates or truncates the history file at path. The caller records the Header first.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file, compressor: compressor}, nil
}

// Record appends event and keeps no reference to it. Close reports a failure.
func (w *Writer) Record(event Event) {
	if w == nil {
		return
	}
	line, err := json.Marshal(event)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return
	}
	if err == nil {
		_, err = w.compressor.Write(append(line, '\n'))
	}
	w.err = err
}

// Close completes the file and returns the first failure of any Record call.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.err, w.compressor.Close(), w.file.Close()); err != nil {
		return fmt.Errorf("write history %s: %w", w.file.Name(), err)
	}
	return nil
}

// ReadFiles yields the events of each file in turn. It ends after the first error.
func ReadFiles(paths ...string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for _, path := range paths {
			err := readFile(path, func(event Event) bool { return yield(event, nil) })
			if errors.Is(err, errStopped) {
				return
			}
			if err != nil {
				yield(Event{}, fmt.Errorf("read history %s: %w", path, err))
				return
			}
		}
	}
}

var errStopped = errors.New("iteration stopped")

func readFile(path string, visit func(Event) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()

	decoder := json.NewDecoder(decompressor)
	for line := 1; ; line++ {
		var event Event
		err := decoder.Decode(&event)
		switch {
		case err == io.EOF && line > 1:
			return nil
		case err == io.EOF:
			return errors.New("the file has no events")
		case err != nil:
			return fmt.Errorf("line %d: %w", line, err)
		case line == 1 && event.Header == nil:
			return errors.New("line 1 is not a header")
		case event.Header != nil && event.Header.Version != Version:
			return fmt.Errorf("line %d: version is %d, expected %d", line, event.Header.Version, Version)
		case !visit(event):
			return errStopped
		}
	}
}

// Merge writes the events of all inputPaths to one new file.
func Merge(outputPath string, inputPaths ...string) error {
	if _, err := os.Stat(outputPath); err == nil {
		return fmt.Errorf("%s exists, and a merge does not overwrite a history", outputPath)
	}
	writer, err := Create(outputPath)
	if err != nil {
		return err
	}
	for event, err := range ReadFiles(inputPaths...) {
		if err != nil {
			return errors.Join(err, writer.Close())
		}
		writer.Record(event)
	}
	return writer.Close()
}
