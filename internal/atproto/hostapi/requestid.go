package hostapi

// RequestIDHeader has the same value in every attempt of one write of records. A Mumble host executes it once.
const RequestIDHeader = "Mumble-Request-Id"

// MaxRequestIDBytes is the size limit of that value.
const MaxRequestIDBytes = 128
