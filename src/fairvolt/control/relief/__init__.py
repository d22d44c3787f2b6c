"""Relief for a full line or transformer: the devices behind it agree, by max, on what each leaves unused."""
