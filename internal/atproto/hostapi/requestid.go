package hostapi

// RequestIDHeader has the same value in every attempt of one write of records. A Mumble host executes it once.
const RequestIDHeader = "Mumble-Request-Id"

// MaxRequestIDBytes is the size limit of that value.
const MaxRequestIDBytes = 128

// ErrorRequestHistoryLost refuses a write of which a restored host cannot tell whether it has executed its ID.
const ErrorRequestHistoryLost = "RequestHistoryLost"
