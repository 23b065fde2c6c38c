package state

// MovedArchiveKey is present once the host has run with a second store as its archive. That may be an incomplete copy.
var MovedArchiveKey = MetadataKey("moved archive")
