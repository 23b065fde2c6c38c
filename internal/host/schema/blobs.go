package schema

import (
	"bytes"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

// BlobReference is a record's claim about a blob.
type BlobReference struct {
	CID      cid.CID
	MimeType string
	Size     int64
	// IsLegacy marks the earlier form {cid, mimeType}, which has no size.
	IsLegacy bool

	encoded dagcbor.Value // Set by findBlobs.
}

var encodedMimeTypeKey = dagcbor.AppendText(nil, "mimeType")

// FindAllBlobs returns the references, in either form, that keep blobs stored. record may be any bytes.
func FindAllBlobs(record dagcbor.Value) []BlobReference {
	if !bytes.Contains(record, encodedMimeTypeKey) {
		return nil
	}
	return findBlobs(record)
}

// FindBlobs returns the references whose blobs must exist when record is written. An object that only has the
// fields of the legacy form may mean something else, so it is not among them.
func FindBlobs(record dagcbor.Value) []BlobReference {
	return slices.DeleteFunc(FindAllBlobs(record), func(reference BlobReference) bool { return reference.IsLegacy })
}

// UpgradeLegacyBlobs returns record with each legacy reference in the current form, so that Validate can check its size.
func UpgradeLegacyBlobs(record dagcbor.Value, readSize func(cid.CID) (int64, error)) (dagcbor.Value, error) {
	var upgraded []byte
	rest := record
	for _, reference := range FindAllBlobs(record) {
		offset := cap(rest) - cap(reference.encoded)
		if !reference.IsLegacy || offset < 0 { // The second contains a reference that is already replaced.
			continue
		}
		size, err := readSize(reference.CID)
		if err != nil {
			return nil, err
		}
		encoded, err := dagcbor.Marshal(map[string]any{"$type": "blob", "ref": reference.CID, "mimeType": reference.MimeType, "size": size})
		if err != nil {
			return nil, err
		}
		upgraded, rest = append(append(upgraded, rest[:offset]...), encoded...), rest[offset+len(reference.encoded):]
	}
	if upgraded == nil {
		return record, nil
	}
	return append(upgraded, rest...), nil
}

// findBlobs reads record once, so its cost does not depend on the nesting.
func findBlobs(record dagcbor.Value) (references []BlobReference) {
	reader := dagcbor.NewReader(record)
	var visitValue func(depth int) dagcbor.Value
	visitValue = func(depth int) dagcbor.Value {
		start := reader.Offset()
		switch kind := record[start:].Kind(); {
		case kind == dagcbor.KindArray && depth < dagcbor.MaxForeignDepth:
			for count := reader.ReadArrayHeader(); count > 0 && reader.Err() == nil; count-- {
				visitValue(depth + 1)
			}
		case kind == dagcbor.KindMap && depth < dagcbor.MaxForeignDepth:
			var fields blobFields
			for count := reader.ReadMapHeader(); count > 0 && reader.Err() == nil; count-- {
				fields.addField(reader.SkipValue().TextBytes(), visitValue(depth+1))
			}
			if reference, isBlob := fields.getReference(); isBlob {
				reference.encoded = record[start:reader.Offset()]
				references = append(references, reference)
			}
		default:
			reader.SkipValue()
		}
		return record[start:reader.Offset()]
	}
	visitValue(0)
	return references
}

func parseBlob(value dagcbor.Value) (BlobReference, bool) {
	var fields blobFields
	for name, field := range value.Entries() {
		fields.addField(name, field)
	}
	return fields.getReference()
}

type blobFields struct{ typeName, link, size, mimeType, legacyCID dagcbor.Value }

func (f *blobFields) addField(name []byte, value dagcbor.Value) {
	switch string(name) {
	case "$type":
		f.typeName = value
	case "ref":
		f.link = value
	case "size":
		f.size = value
	case "mimeType":
		f.mimeType = value
	case "cid":
		f.legacyCID = value
	}
}

func (f *blobFields) getReference() (reference BlobReference, isBlob bool) {
	switch {
	case f.mimeType.Kind() != dagcbor.KindText:
	case string(f.typeName.TextBytes()) == "blob":
		reference = BlobReference{CID: f.link.Link(), MimeType: f.mimeType.Text(), Size: f.size.Int()}
	case !f.typeName.Exists():
		if id, err := cid.Parse(f.legacyCID.Text()); err == nil {
			reference = BlobReference{CID: id, MimeType: f.mimeType.Text(), IsLegacy: true}
		}
	}
	return reference, reference.CID.Defined()
}
