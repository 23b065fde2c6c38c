package host

// OpenInFormat2 opens a host whose group stays in the format that it has beside a member of the first release.
var OpenInFormat2 = open
