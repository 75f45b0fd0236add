package api

// officerAPI answers registrars and treasurers, and any officer who carries cargo.
type officerAPI struct{ *Server }

func newOfficerAPI(s *Server) *officerAPI { return &officerAPI{s} }

func (s *officerAPI) addOfficerRoutes() {
	s.addSubjectRoutes()
	s.addDeskRoutes()
	s.addProposalRoutes()
	s.addPayrollRoutes()
	s.addRollRoute()
	s.addListRoute()
	s.addCargoRoutes()
	s.addHealthRoutes()
}
