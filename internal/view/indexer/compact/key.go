package compact

import "encoding/binary"

// AppendKey appends an index key, which may be any text. A did:plc takes 16 bytes, and the URI of a
// common record 25.
func AppendKey(dst []byte, key string) []byte {
	start := len(dst)
	dst, marker := packText(append(dst, 0), []byte(key), 0)
	if dst[start] = marker; marker != 0 {
		return dst
	}
	return append(binary.AppendUvarint(dst, uint64(len(key))), key...)
}

// DecodeKey reverses AppendKey, and returns the data after the key.
func DecodeKey(data []byte) (key string, rest []byte, err error) {
	if len(data) == 0 || data[0] != 0 && data[0] < firstMarker {
		return "", nil, ErrMalformed
	}
	if data[0] == 0 {
		length, size := binary.Uvarint(data[1:])
		if size <= 0 || length > uint64(len(data)-1-size) {
			return "", nil, ErrMalformed
		}
		return string(data[1+size:][:length]), data[1+size:][length:], nil
	}
	var buffer [128]byte
	item, rest, err := unpackText(buffer[:0], data[0], data[1:], 0)
	if err != nil {
		return "", nil, err
	}
	headLength, _ := measureItem(item)
	return string(item[headLength:]), rest, nil
}
