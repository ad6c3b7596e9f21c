package check

func checkAccounts(r *run, v *Verdict) {
	v.Evidence = "apps that an account's token or domain reached"
	for _, o := range r.Orders {
		for _, reach := range o.Reached {
			if v.Cases++; reach.By != reach.Owner {
				v.violate("%v %s reached an app of %s by %s", o.End, reach.By, reach.Owner, reach.Through)
			}
		}
	}
}

func checkSuspensions(r *run, v *Verdict) {
	v.Evidence = "visits to the apps of an account that was suspended"
	for _, o := range r.Orders {
		if v.Cases += o.Visits; o.Served > 0 {
			v.violate("%v %s: %d of %d visits were served", o.End, o.Target, o.Served, o.Visits)
		}
	}
}
