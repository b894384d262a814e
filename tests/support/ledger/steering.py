def add_versions(driver, count):
    for _ in range(count):
        driver.report_audit(driver.complete_turn(driver.add_account()))
