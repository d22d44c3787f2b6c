"""A client of the fleet that speaks to a control room. It holds nothing that control needs. docs/gateway.md"""
