package store

// Writer adds point writes to a batch or to a table. It copies keys and values.
type Writer interface {
	Set(key, value []byte) error
	// Merge adds a delta, encoded by AppendCounter, to a counter.
	Merge(key, operand []byte) error
	Delete(key []byte) error
}
