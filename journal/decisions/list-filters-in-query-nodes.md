# Each partition's filter of lists in every query node
