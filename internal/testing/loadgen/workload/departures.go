package workload

import "slices"

// The kinds of fault in which accounts and machines leave.
const (
	FaultDestroyHost   = "destroyHost"
	FaultMigrateClass  = "migrateClass"
	FaultRollingReboot = "rollingReboot"
)

// IsDestroyed reports whether a fault destroys the host with that index. Only the classes of such faults have accounts there.
func (w *Workload) IsDestroyed(hostIndex int) bool {
	return slices.ContainsFunc(w.Population.Classes, func(class Class) bool {
		return class.Host != nil && *class.Host == hostIndex && w.hasFaultOfClass(FaultDestroyHost, class.Name)
	})
}

// KeepsRecords reports whether the class is named only by faults that neither delete nor hide its loaded records.
// A response may omit those only if it is marked as incomplete.
func (w *Workload) KeepsRecords(class string) bool {
	return w.IsFaultSubject(class) && !w.HasBulkWrites(class) && !slices.ContainsFunc(w.Faults, func(fault Fault) bool {
		return fault.Class == class && fault.Kind != FaultDestroyHost && fault.Kind != FaultMigrateClass
	})
}

// MeasuresCompleteness reports whether the report has the metric "completeness".
func (w *Workload) MeasuresCompleteness() bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Kind == FaultDestroyHost || fault.Kind == FaultMigrateClass })
}

func (w *Workload) hasFaultOfClass(kind, class string) bool {
	return slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Kind == kind && fault.Class == class })
}

func (v *validator) checkDeparture(field string, fault Fault, w *Workload) {
	index := w.Population.FindClass(fault.Class)
	if v.check(field+".class", checkClass(fault.Class, w.Population)); index < 0 {
		return
	}
	hostIndex, survivorCount := w.Population.Classes[index].Host, 0
	for index := range w.Topology.Hosts {
		if !w.IsDestroyed(index) {
			survivorCount++
		}
	}
	if fault.Kind == FaultMigrateClass {
		v.check(field, require(survivorCount >= 2, "the topology needs two hosts that are not destroyed"))
		return
	}
	v.check(field, require(survivorCount >= 1, "the topology needs a host that is not destroyed"))
	v.check(field+".class", require(hostIndex != nil, "expected a class with a host"))
	for _, class := range w.Population.Classes {
		sharesHost := class.Name != fault.Class && class.Host != nil && hostIndex != nil && *class.Host == *hostIndex
		v.check(field+".class", require(!sharesHost, "class "+class.Name+" has the same host"))
	}
}
