package hostapi

// StatusDesynchronized is the status of a repository whose server knows of later commits, which it lacks.
const StatusDesynchronized = "desynchronized"
