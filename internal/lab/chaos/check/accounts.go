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

func checkAudit(r *run, v *Verdict) {
	v.Evidence = "changes that had taken effect, and were sought in an audit that called itself whole"
	for _, o := range r.Orders {
		if v.Cases += o.Sought; len(o.Unaudited) > 0 {
			v.violate("%v the audit of %s lacks %v", o.End, o.Target, o.Unaudited)
		}
	}
}
